# Logprobs of encoder architectures differed from a forward pass

- **Found by** a model-run tester.
- **Symptom.** On the transformers engine, RoBERTa's logprobs were wrong by up to 1.5 once the sequence had a padding token. XLM and ProphetNet differed too.
- **Cause.** RoBERTa's positions skip padding tokens, but continue from the cache's length. The logits of the others depend on later tokens, as do those of every encoder without `is_decoder`.
- **Fix.** The RoBERTa family is decoded and audited without a cache. The others are refused at the load, by name. Tiny models of the architectures that a generic configuration can build were compared with a forward pass to find them.
- **Cost.** Each RoBERTa token takes a pass over the whole sequence.
- **Test.** `test_positions_that_skip_padding_tokens_match_the_trainer` and `test_model_whose_logits_depend_on_later_tokens_is_refused`.
