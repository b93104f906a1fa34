# vLLM did not exit after SIGTERM

- **Found by:** a test with vLLM's CPU build, which was then changed to kill the server after 10 s.
- **Symptom:** the ranks ended, but the API server kept running. With continual checks, it was still there after 30 s in 2 of 2 runs.
- **Cause:** vLLM stops its engine before its listener. The worker's `/weight_info` that arrives between the two is never answered, and uvicorn waits for that handler without a timeout.
- **Tried:** the worker closed its request once the server had stopped listening. uvicorn then waited for the handler's task instead of the connection.
- **Fix:** `weightcast vllm` adds a middleware that fails that request once the engine has stopped. A server that is started otherwise needs the same option.
- **Cost:** one task for each check.
- **Tests:** `test_server_exits_although_checks_arrive_while_it_stops`. `test_patched_engine_equals_one_that_starts_from_the_slot` requires the exit again. Both need `scripts/test-vllm`.
- **Later.** The first test failed twice in an environment with an earlier checkout installed. Its servers replaced `PYTHONPATH`, so they ran that
  checkout, probably without the middleware. They now get this checkout's `src`. With a current install it passed 7 of 7 runs on a busy machine.
