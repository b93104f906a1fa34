# `set_batch_scheduling` used the ID of a thread that had ended

- **Found by:** reading, and then reproduced.
- **Symptom:** it called `sched_setscheduler` with an ID that another process could have by then.
- **Cause:** before Python 3.13, `threading.enumerate` lists a foreign thread forever once that has called `current_thread`, as logging does.
- **Fix:** it skips foreign threads.
- **Test:** `test_batch_scheduling_uses_no_id_of_a_thread_that_python_did_not_start`.
