# A paused origin revived deleted and expired sessions

- **Found by:** model-run testers of the origins and of the gateway. The deletion that reached one origin was a lead from reading the code.
- **Symptom:** one origin was paused while a session was created. After it continued, a session that had given `session_expired` ran again. A shorter pause extended the session.
- **Cause:** a record carries its age, and the receiver dated it from the time at which it read the message. The other origins had dropped the session, or its tombstone, by then, and copied the new one. Separately, a tombstone on one origin was reported as final, although the next read could miss that origin.
- **Fix:**
  - A gateway reads each origin's clock first, and its write refers to that reading. A delayed write has its true age.
  - An origin or a gateway discards a reply that it reads after the call's timeout. A batch on disk is dated when its ages are computed, not when it is written.
  - Two origins' ages of a session therefore differ by a few seconds at most. An expired or deleted session stays as a tombstone for 60 s beyond `max_pin_seconds`, which covers that.
  - A read that sees a tombstone on less than a majority writes it to a majority before it answers. A repeated deletion always does.
- **Rejected:** adopting a peer's greater age. One wrong wall clock after a reboot would then shorten every session.
- **Cost:** one more round trip per creation. The session messages changed; the file format did not.
- **Tests:** `tests/fleet/test_session_faults.py`: `test_delayed_write_does_not_lower_the_age`, `test_copy_that_was_read_after_a_pause_is_discarded`, `test_stalled_disk_does_not_lower_the_age`, `test_end_that_one_origin_reported_is_permanent`.
