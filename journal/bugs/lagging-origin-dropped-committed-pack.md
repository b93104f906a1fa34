# An origin whose log lagged dropped a committed version

- **Found by** the simulated random campaign, in one of 110 seeds.
- **Symptom.** At its limit, an origin that had missed two commits dropped the first one's pack instead of an old version. The majority that had accepted the entry kept it.
- **Cause.** Packs that no known entry names yield first, and only the newest earlier upload was assumed to be committed.
- **Fix.** An upload begins with the publisher's head version. An origin below it frees only old versions.
- **Cost.** One more field in protocol 7. Until it catches up, such an origin can refuse an upload for space.
- **Test.** `tests/archive/test_lagging_retention.py`.
