# llama.cpp's presence and frequency penalties counted the prompt

**Found by** a review of the earlier bug lists (J26).

**Symptom.** A token that occurred only in the prompt was penalized, so the same request sampled from another distribution than on vLLM or SGLang.

**Cause.** The server has one window of last tokens for its three penalties, and the worker set it to the whole context, as `repetition_penalty` needs.

**Fix.** With either penalty, each token is one request whose window is the output so far, also after a resumption. A grammar needs one request, and `repetition_penalty` the other window, so those combinations get status 400.

**Cost.** Measured on the tiny test model with a prompt of 300 tokens, three runs: 2.5-2.7 ms per token with such a penalty, against 0.8-1.2 ms in batches of 16.

**Test.** `test_presence_and_frequency_penalties_count_only_the_output`. `force_token_order` now uses `repetition_penalty`, so that its tests still cover batches.
