# With one origin down, a pin on a dropped version made the others unhealthy

- **Found by:** a tester of the core.
- **Symptom:** `/health` was 503 on both remaining origins for as long as the pin and the outage lasted.
- **Cause:** an origin assumed that a silent peer had every version that no other peer had, although that peer's last report lacked it.
- **Fix:** an old version that is in no peer's last report does not count, once a copy has been tried.
- **Cost:** none. An origin that has had no report from the silent peer since its own start still waits.
- **Test:** `tests/archive/test_dropped_pin.py`.
