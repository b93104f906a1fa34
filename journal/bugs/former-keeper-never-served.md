# A former keeper loaded one version after another and served none

- **Found by:** a model-run tester of the core.
- **Symptom:** with loads of 4 s and a publish every 2.5 s, a worker that had been a keeper for 35 s gave no output in 65 s, with 15 loads.
  With loads of 10 s and a publish every 4 s, a whole fleet without keepers did the same.
- **Cause:** the worker set its next reload's deadline before it dropped the deadlines that the finished load had met. One was always due, so it unloaded at once, and never dropped them.
- **Fix:** it records the loaded version first.
- **Cost:** none.
- **Test:** `test_former_keeper_serves_its_load_although_earlier_deadlines_are_due`.
