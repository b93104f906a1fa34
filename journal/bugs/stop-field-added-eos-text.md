# `stop` added the text of an EOS token on vLLM

- **Found by** a model-run tester of the clients.
- **Symptom.** If the tokenizer does not mark that token as special, equal token IDs had other texts with and without `stop`.
- **Cause.** The worker sends `include_stop_str_in_output`, with which vLLM also detokenizes the token that ends an output.
- **Fix.** If the output ended without a stop string, the worker removes the last token's text.
- **Cost.** Up to two calls of `/detokenize` at the end of such a request.
- **Test.** `test_stop_field_does_not_add_the_text_of_an_eos_token`.
