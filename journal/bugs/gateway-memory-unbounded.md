# A gateway's memory had no bound in bytes

- **Found by:** the project's own manual.
- **Symptom:** only the number of requests was limited, and each could hold hundreds of megabytes. Measured with tracemalloc: a 16 MiB body became up to 700 MiB, and a token with 20 alternatives 1.8 kB while unread and 8.2 kB while formatted.
- **Cause:** nothing counted bytes.
- **Fix:** each request of a gateway or worker is charged estimates of its body, unread output and response. From 75% of the limit new requests are refused; at the limit the largest unsent outputs are aborted. A link encodes one frame at a time, instead of its whole queue. Rejected: reserving for `max_tokens`, which refuses ordinary loads; reading the resident size, which does not fall after a burst; and making generation wait, which prolongs pins.
- **Cost:** the estimates are upper ones, so a gateway that needed nearly half of the available memory now refuses earlier. The one body that a process is parsing can briefly exceed its estimate.
- **Measured:** one run each, with a limit of 256 MiB on a gateway of 55 MiB. 24 outputs of 500,000 tokens with logprobs peaked at 306 MiB resident. After bursts of 8 MB prompts, which peaked at 403 MiB, the same outputs peaked at 505 MiB, probably because the allocator does not reuse freed memory across object sizes.
- **Tests:** `tests/gateway/test_memory_limit.py`, `test_processes_share_the_memory_limit`.
