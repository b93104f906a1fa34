# One request's grammar crashed every llama.cpp server

- **Found by** a model-run tester of the clients.
- **Symptom.** A schema with an empty range or a recursive `allOf` caused 8 crashes on 3 workers, and ended with `worker_lost`.
- **Cause.** llama.cpp crashes on it. The worker reported a lost server, so the gateway tried the next one.
- **Fix.** If two servers of a worker end with SIGABRT or SIGSEGV while only that grammar is being checked, the request gets 400. A killed server still gives `worker_lost`.
- **Regression.** The first fix refused at the first crash, which limited the tester's case to one. But on a busy server a check waits in the queue,
  and another tester's valid grammars got 400 in up to 4 of 6 unrelated crashes.
- **Left.** Such a request still crashes each worker that it reaches, until it returns to one or the gateway's 8 attempts end. Preventing that needs a second server process for the checks. Concurrent checks of other
  grammars, or a command that wraps the server, restore the retries. The tester also saw two grammars [get no answer](grammar-hung-llama-cpp.md).
  llama.cpp ignores keywords such as `multipleOf`. A list of them would follow one build, and refuse schemas that work today, so none was written.
- **Tests.** `test_grammar_that_crashes_the_server_twice_is_refused`, `test_valid_grammar_is_retried_if_the_server_ends_during_its_check`.
  Open: `test_grammar_does_not_crash_the_server`, `test_schema_keyword_is_applied_or_refused`.
