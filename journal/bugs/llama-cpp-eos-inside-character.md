# An EOS token inside a character was sampled again on llama.cpp

- **Found by** the project's list of known issues; left open by the [fix for invalid UTF-8](llama-cpp-invalid-utf-8.md).
- **Symptom.** If a repetition of the request diverged, the attempt failed, so outputs were biased against that ending.
- **Cause.** EOS has no bytes, so the text still ended inside a character, and the server sent no event.
- **Fix.** Each stream lists the EOS tokens in `preserved_tokens`. Their text completes the event, which then has the omitted bytes, and the
  worker removes that text. The server reveals those tokens as the `logit_bias` of a request with `ignore_eos`.
- **Cost.** One token, and one `/detokenize` for each EOS token, at each load.
- **Left.** Any other special token inside a character. Listing them all would make the server tokenize hundreds for each request, and a padding
  token has no text even then. Drawing one by its probability would report later logprobs that belong to another token.
- **Tried, and not landed.** After the repetition and the samples fail, a search listed every sequence with the omitted bytes and special tokens,
  and kept those that give the next token its reported logprob. On a tiny model it found the true tokens in 12 of 12 requests, with 3 special
  tokens (0.2 s each) and with 303 (9.8 s each, on an overloaded machine). But each sequence costs a request, and with 303 they exceeded a limit of 1,024.
  At a real model's speed that can outlast `--server-timeout-seconds`, which fails the whole server. A limit that is safe would pass the test
  and help no vocabulary with hundreds of special tokens.
- **Test.** `test_eos_inside_a_character_finishes`. Open: `test_special_token_inside_a_character_finishes_on_an_unrepeatable_server`.
