# A long `audit --archive-url` called an archived version unarchived

- **Found by:** a model-run tester, by reading the code.
- **Symptom:** if a full copy was written during the audit, and the origins then removed the chain that it replaces, that version and the later ones were "no longer archived". `fetch --archive-url` had the same race.
- **Cause:** the reader listed the indexes once, and kept the chains that it had loaded.
- **Fix:** before it reports a version as unavailable, the reader lists the indexes again, and repeats the read if the chain has a new full copy.
- **Cost:** one more listing for each unavailable version.
- **Test:** `test_version_stays_readable_after_a_full_copy_replaces_its_chain`.
