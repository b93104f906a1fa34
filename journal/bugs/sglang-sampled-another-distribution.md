# SGLang sampled from another distribution than the other engines

- **Found by** a model-run tester of the clients; `top_p` was its lead, which SGLang's source and a test confirmed.
- **Symptom.** With status 200: `repetition_penalty` ignored the prompt, so greedy tokens differed. With `top_k` or `min_p`, `top_p` kept more tokens than on vLLM.
- **Cause.** SGLang's penalties count only output tokens, and its `top_p` is a share of the whole distribution.
- **Fix.** The plugin adds the prompt's distinct tokens to the penalty's history, and scales `top_p` by the probability that the other two leave.
  The three penalties share one history, so `repetition_penalty` beside another penalty is refused.
- **Limit.** The hook covers the sampler of seeded requests, and a worker seeds each request. The verification of speculative drafts and Ascend's sampler have their own code, which was not run. By its source, the former still applies `top_p` first.
- **Cost.** That refusal, and two more passes over the sorted probabilities in a batch that truncates (not measured).
- **Tests.** `test_repetition_penalty_applies_to_the_prompt`, `test_top_p_is_a_share_of_what_top_k_and_min_p_leave`, `test_sglang_refuses_penalties_that_need_different_histories`.
