# llama.cpp ignored a grammar that it could not parse

- **Found by** a model-run tester of the clients.
- **Symptom.** A `json_schema` with `\d` in a pattern, or a `grammar` without `root`, gave unconstrained text with status 200.
- **Cause.** Build 9222 only logs the parser's error, and reports the grammar as applied.
- **Fix.** The worker first samples one token with each new grammar and a large bias for the NUL token, which no grammar permits. If it gets that
  token, the request gets 400.
- **Cost.** Two short requests for each grammar that is not among a server's 4,096 checked ones. A vocabulary without a NUL token is not checked.
- **Test.** `test_grammar_that_the_server_cannot_parse_is_refused`.
