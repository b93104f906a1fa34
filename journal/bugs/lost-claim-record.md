# A lost claim and the record after it were never restored

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after the storage lost its two oldest log records, `versions --archive-url` failed and no cluster could continue the archive.
- **Cause:** each of the two was derived from the other.
- **Fix:** the next intact record gives the number of claims in the gap, and the registrations give their positions.
- **Cost:** none.
- **Tests:** `test_consecutive_missing_records_with_claims_are_written_again`.
