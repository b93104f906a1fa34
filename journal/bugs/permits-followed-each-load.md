# A one-version fleet reloaded continuously and served almost nothing

- **Found by:** a model-run tester of the core.
- **Symptom:** with four workers, loads of 10 s and a publish every 4 s, the gateway refused every request. After [the first cause](former-keeper-never-served.md)
  was fixed, it still gave only one output in 75 s.
- **Cause:** after each load, only one more fitted before the worker's deadline, so the planner gave every worker a permit at once.
- **Fix:** such a worker gets no permit while it admits requests, and reloads by its own deadline. Two runs gave 982 and 994 outputs, and 10 refusals each.
- **Cost:** its direct requests may get only a quarter of a load time to drain.
- **Test:** `test_workers_that_have_just_loaded_serve_until_their_near_deadline`.
