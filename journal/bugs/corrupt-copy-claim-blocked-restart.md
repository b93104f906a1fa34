# A corrupt claim of a restored copy kept every origin inactive

- **Found by:** a model-run tester of [an earlier fix](record-in-flight-after-takeover.md), which caused it, on real processes.
- **Symptom:** after a takeover and a changed byte in the last record, `/health` said "no intact record follows".
- **Cause:** a claim was rebuilt only from a later record.
- **Fix:** a last record for which only its own cluster has registered is a claim. Had an entry taken the number, the copy would have appended its claim after that.
- **Cost:** none.
- **Test:** `test_starting_origin_restores_a_corrupt_last_claim_of_a_copy`.
