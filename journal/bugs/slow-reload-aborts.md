# Requests aborted while their version was being reloaded

**Found by** the run at 140 GB, and reproduced by a model-run tester who checked client histories.

**Symptom.** The only holder of a version died. Its requests ended with `version_unavailable` at the gateway's resume timeout, although a
host had a slot and was downloading the version. P8 had been given an exception for this.

**Cause.** The timeout counted from the hand-off. The same applied to a one-version engine whose load outlasted it.

**Fix.** Hosts report the bytes of their reload. The timeout counts from the last increase on a host that is to reload the version, and does
not run while an engine loads it. `max_pin_seconds` still bounds the wait. The reported bytes and the test come from a development branch.

**Cost.** One integer per heartbeat. A request whose reload is hopelessly slow now ends with `pin_timeout`, later than before.

**Tests.** `test_request_waits_for_as_long_as_the_reload_progresses`, `tests/gateway/test_reload_progress.py`.
