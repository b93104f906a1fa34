# A request with a grammar or a penalty cannot resume on an external server (open)

- **Found by** the project's own manual.
- **Symptom.** It ends with `not_resumable` when its worker is lost or its version is evicted.
- **Cause.** A continuation has the output in its prompt, and a server starts the grammar anew after the prompt.
- **Tried.** llama.cpp build 9222 advances a grammar over `generation_prompt` if `grammar_type` is `tool_calls`. That continued `"abcdef"` after
  `abc`, and a JSON schema. But the field is text, which the server tokenizes again, and it drops or adds a leading space. A grammar of four
  spaces gave one more after two: a wrong answer with status 200. The prefix ` abc`, and a grammar with token IDs, got 400.
- **Rejected.** Replaying the request from its seed: logits depend on the batch, and an [earlier replay](llama-cpp-omitted-tokens.md) diverged for
  22 of 40 requests. Starting an unstreamed request again: long outputs are interrupted more often, so that favors short ones.
- **Read.** vLLM 0.32 can force tokens with `trace_decode_token_ids`, but refuses that with structured outputs, and ends the output after them.
- **Fixed.** [Penalties on llama.cpp](llama-cpp-penalty-not-resumed.md).
- **Not tried.** Rewriting the grammar for the prefix needs a parser of each server's dialect. Nothing was run on vLLM or SGLang.
- **Test.** `test_request_with_a_grammar_resumes`, an expected failure.
