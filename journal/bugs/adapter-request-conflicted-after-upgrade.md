# An adapter's `request_id` from before the upgrade gave `RequestConflictError`

- **Found by** a model-run tester of the upgrade.
- **Symptom.** Repeating the publish of an unchanged adapter failed, against PUB-2. The changelog had an upgrade step for it.
- **Cause.** The publisher generates `base_model.json`, which [now has the base's settings](adapter-ignored-base-settings.md), so the digest differed.
- **Fix.** If the digests differ, the publisher also computes those with the earlier forms of that file. Every other byte must still be equal.
- **Cost.** The publish after such a repetition downloads its base, as for a new publisher.
- **Test.** `test_adapter_repeats_a_request_of_an_earlier_release`.
