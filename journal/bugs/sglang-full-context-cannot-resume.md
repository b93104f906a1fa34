# A request that filled SGLang's context could not resume or report routed experts

- **Found by** a model-run tester of the clients.
- **Symptom.** Status 400 for a valid request with `return_routed_experts`, or on a resumption in its last five tokens.
- **Cause.** SGLang generates up to its context length, but keeps a margin of five tokens for inputs. Both cases send the prompt and the output as an input.
- **Fix.** The plugin removes that margin from the context length. The KV cache keeps it, so the bug remains if the whole cache is not five tokens longer than one context.
- **Cost.** None.
- **Test.** `test_request_resumes_before_the_last_token_of_the_context`.
