# TLS cut off a response that took over 30 s to read

**Found by** a tester who read uvloop's source (`spec_tls_close_truncates_response.py`).

**Symptom.** With `Connection: close`, a client that read continuously got 13.9 of 22.0 MB.

**Cause.** A TLS transport hands a large write to its TCP transport at once, so aiohttp closed it with most of the response unsent. `ssl_shutdown_timeout`, 30 s by default, then discarded the rest.

**Fix.** That timeout is a day. `StallMonitor` already watches closing transports, and resets those that make no progress, as without TLS.

**Cost.** A client that reads nothing, or never answers the TLS close, holds its connection for 60-75 s instead of 30.

**Test.** `test_response_outlives_the_default_shutdown_timeout_of_tls` and `test_closing_connection_that_is_not_read_is_reset`.
