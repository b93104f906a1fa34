# Origins no longer repaired a changed byte on storage

- **Found by:** a model-run tester of the archive's fixes, on real processes.
- **Symptom:** a second changed byte in the same payload, any time later, lost the version.
- **Cause:** a read that [parity](changed-byte-lost-dense-version.md) corrected recorded no damage.
- **Fix:** the catalog records the segment, and an origin rewrites it once every payload in use matches its digest. Unlike a raw chunk, the result has parity again.
- **Cost:** one read and one write of the segment, by each origin that has seen the damage.
- **Tests:** `test_the_scrub_rewrites_a_segment_after_each_changed_byte` and `test_a_segment_is_corrected_only_if_every_used_payload_is`.
