# A worker that served until its deadline aborted requests without the drain time

- **Found by:** a model-run tester of [the fix that caused it](permits-followed-each-load.md).
- **Symptom:** with loads of 10 s and a publish every 20 s, 12 to 19% of direct requests of 6 s aborted, and 10 of 77 gateway requests on a single worker.
- **Cause:** the planner withheld the permit whenever a publish closely followed a load. A worker's own latest start reserves only a quarter of a load for draining.
- **Fix:** it withholds the permit only if the mean of the last two publish intervals is shorter than a reload (1.25 load times). Using only the last interval left 5 aborts.
- **Cost:** with slower publishes, workers refuse new requests for the whole drain again. With four workers, 10 s loads and a publish every 13 s, 50-52 of 480 direct requests of 5 s finished, against 211-222 with 3-4 aborts while the permit was withheld (three runs, by a model-run tester).
- **Not fixed:** faster publishes still shorten the drain. Undoing the earlier fix would make such a fleet serve almost nothing.
- **Test:** `test_permit_is_withheld_only_if_publishes_outpace_reloads`.
