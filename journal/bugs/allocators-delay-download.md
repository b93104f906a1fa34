# Slot allocation at low priority delayed a download on a busy host

- **Found by:** the project's list of known bugs, from its journal.
- **Symptom:** two restarted hosts took 55 s to serve 520 MiB at a load average above 120.
- **Cause:** a download waits for the locks of an allocation step, which a thread at niceness 10 held.
- **Fix:** allocators run at the process's priority; the pacer limits them anyway. An earlier branch measured first downloads beside 24 busy processes at 6.3-11.3 s before this change and 3.1-4.9 s after it. The 55 s were never reproduced, so they may have had another cause too.
- **Cost:** not measured again for P7.
- **Test:** `test_pages_are_allocated_at_the_priority_of_the_process`.
