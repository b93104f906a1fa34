# Uploads without an entry were kept forever, or dropped before their commit

- **Found by:** a model-run tester of the origins. The second case was its lead from reading.
- **Symptom:** retries of a publish that timed out on a lease filled the archive, and every later publish failed. Conversely, origins at their limit that restarted between an upload and its commit dropped the pack within 0.5 s, so the commit could only time out.
- **Cause:** a refused proposal protected its pack until the head advanced, which needed space. And the periodic reservation of one version's space dropped unnamed packs first.
- **Fix:** a proposal protects its pack until 5 s after its last offer; an accepted entry does so as before. Only an upload or a required refill displaces an unnamed pack, which otherwise counts as the reserved space.
- **Cost:** none.
- **Tests:** `tests/archive/test_retention.py`: `test_refused_entry_keeps_its_pack_only_while_it_is_proposed`, `test_restart_at_the_limit_keeps_an_upload_that_awaits_its_commit`.
