# After a restore of hundreds of models, `init` activated one every 7 s

- **Found by:** a tester of the operator's tools.
- **Symptom:** 77 of 401 models were active after 188 s, with three origins on two cores.
- **Cause:** each pending model polls its peers, which saturates the origins and makes every round slow. `init` completed one model at a time.
- **Fix:** it completes 64 at a time. The same script then ended after 46 s (one run), beside 26 s for a restart.
- **Cost:** `init` has up to 64 connections to each origin. Pending models still poll.
- **Test:** `tests/models/test_model_initialization.py`.
