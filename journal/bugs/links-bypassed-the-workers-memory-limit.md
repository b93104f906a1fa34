# Requests through a gateway bypassed a worker's memory limit

- **Found by** a model-run tester of the limits (`limit_worker_ignores_memory_limit.py`).
- **Symptom.** Two groups with `n=1024` and 24,000 prompt tokens took a worker with a limit of 512 MiB to 2 GiB.
- **Cause.** Only HTTP handlers opened an account, and each choice arrives on the link with its own prompt. On either route, nothing counted the token IDs that an engine keeps for each choice.
- **Fix.** Each attempt has an account in the worker's one budget, with its request, the engine's copies and its unsent output. New requests get `overloaded` from 75%, and pinned ones from 90%, which then wait at the gateway. At 100%, the attempt with the largest unsent output ends, and the gateway resumes it. The script's worker now peaks at 620 MiB, its idle size included, and finishes both groups. Sharing one prompt among the choices was not chosen: a real engine copies it anyway.
- **Cost.** Buffering a token for the link takes 0.98 instead of 0.22 microseconds. Choices that do not fit run in turns, and the gateway sends the prompt with each try. A group that goes straight to a worker with a real engine gets 413 if its copies alone need 75% of the limit.
- **Test.** `tests/worker/test_link_memory.py`.
- **Regression.** A paused gateway's unsent output reached 75% of a worker's limit, so the worker refused all other gateways for 45 s, until the link timed out. Above 50%, a link whose send has been blocked for 5 s is now closed, which frees its finished outputs too. By default, a live gateway leaves such a link after 4 s itself. A bound on a link's bytes alone was not chosen: it would also close a healthy link with a burst of large outputs. Test: `test_blocked_link_is_closed_only_when_memory_is_low`.
