# A first load that hangs is not abandoned for a newer version (open)

- **Found by:** the project's list of known issues.
- **Cause:** a load is late relative to the previous one. A first load ends only at the load timeout, or when its host needs the slot.
- **Tried:** abandoning it after 30 s, with three times the limit for each later attempt. A healthy worker with loads of 100 s and a publish every 31 s then
  gave its first output after 317 s instead of 193 s (one run each). Undone: that delays every slow start to shorten a rare hang.
- **Why no limit works:** `Model.load` reports no progress, so a hung load and a slower healthy one look the same until the limit.
- **Not tried:** a second load beside the first. The transformers engine has one thread, and two servers would start on one GPU at once.
- **Reloads in place** cannot be abandoned: the server could resume one, and overwrite the next version after its verification (P1).
- **Test:** `test_hung_first_load_is_abandoned_for_a_newer_version`, an expected failure.
