# One request's grammar crashed every llama.cpp server

- **Found by** a model-run tester of the clients.
- **Symptom.** A schema with an empty range or a recursive `allOf` caused 8 crashes on 3 workers, and ended with `worker_lost`.
- **Cause.** llama.cpp crashes on it. The worker reported a lost server, so the gateway tried the next one.
- **Fix.** If the server ends with SIGABRT or SIGSEGV while only that grammar is being checked, the request gets 400. A killed server still gives `worker_lost`.
- **Cost.** An unrelated crash during a check gives that request 400.
- **Left.** Each such request still crashes one server; preventing that needs a second server process for the checks. Concurrent checks of other
  grammars, or a command that wraps the server, restore the retries. The tester also saw two grammars get no answer; they were not examined.
  llama.cpp ignores keywords such as `multipleOf`. A list of them would follow one build, and refuse schemas that work today, so none was written.
- **Tests.** `test_grammar_that_crashes_the_server_is_not_retried`, `test_grammar_is_retried_if_the_server_is_killed_during_its_check`.
  Open: `test_grammar_does_not_crash_the_server`, `test_schema_keyword_is_applied_or_refused`.
