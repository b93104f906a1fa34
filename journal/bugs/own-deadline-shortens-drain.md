# A reload without a permit shortens the drain (open)

- **Found by:** a model-run tester; it is the rest of [an earlier bug](withheld-permit-shortened-drain.md).
- **Cause:** a worker's latest start reserves a quarter of a load for its requests.
- **Tried:** reserving the whole drain time. Four workers with loads of 10 s and a publish every 4 s then gave 139 outputs in 75 s instead of 757 (one run each). Undone.
- **Why no start works:** a version that is published just after a load began waits for that load, the time of admission, the drain and its own load. With loads
  and a drain of 10 s, P4's 30 s leave no time for admission.
- **Remedy:** raise `--reload-deadline-seconds`.
- **Test:** `test_reload_without_a_permit_leaves_the_drain_time`, an expected failure.
