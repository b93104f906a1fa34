# An EOS token inside a character was sampled again on llama.cpp

- **Found by** the project's list of known issues; left open by the [fix for invalid UTF-8](llama-cpp-invalid-utf-8.md).
- **Symptom.** If a repetition of the request diverged, the attempt failed, so outputs were biased against that ending.
- **Cause.** EOS has no bytes, so the text still ended inside a character, and the server sent no event.
- **Fix.** Each stream lists the EOS tokens in `preserved_tokens`. Their text completes the event, which then has the omitted bytes, and the
  worker removes that text. The server reveals those tokens as the `logit_bias` of a request with `ignore_eos`.
- **Cost.** One token, and one `/detokenize` for each EOS token, at each load.
- **Left.** Any other special token inside a character. Listing them all would make the server tokenize hundreds for each request, and a padding
  token has no text even then. Drawing one by its probability would report later logprobs that belong to another token.
- **Test.** `test_eos_inside_a_character_finishes_on_an_unrepeatable_server`. Open: `test_special_token_inside_a_character_finishes_on_an_unrepeatable_server`.
