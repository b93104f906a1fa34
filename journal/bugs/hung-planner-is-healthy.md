# An origin was healthy while its planner hung

- **Found by:** a model-run tester; it was a known issue.
- **Symptom:** `/health` stayed 200 for the 20 s until the origin replaced a paused planner process.
- **Cause:** only the supervisor knew of the missed pings.
- **Fix:** `/health` is 503 from the third missed ping, or the planner's exit, until the next ping.
- **Cost:** a planner that is busy for 3 s makes its origin unready for that time.
- **Test:** `test_origin_is_unhealthy_while_its_planner_hangs`.
