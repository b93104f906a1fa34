# With TLS, unread responses did not count toward the memory limit

- **Found by** a model-run tester who compared the server with its libraries' sources (`spec_tls_bypasses_memory_limit.py`).
- **Symptom.** Slow readers took a gateway to seven times its limit.
- **Cause.** The TLS transports of uvloop and asyncio pass one write of any size to the TCP transport, and count only their own buffer. So `write_eof` returned at once, and the request's account closed.
- **Fix.** Responses and events are written in slices of 64 KiB, with that write-buffer limit. A large body is no longer an attribute of the response, which aiohttp retains on an idle connection. In the script, the gateway now grows by 77 MiB with a limit of 128 MiB.
- **Cost.** One write per 64 KiB. A connection's transport can still hold up to about 256 KiB that no account counts.
- **Test.** `test_response_counts_until_it_is_read`.
