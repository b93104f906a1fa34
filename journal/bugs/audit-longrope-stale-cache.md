# `audit` rejected a correct output of a long LongRoPE sequence

- **Found by** a model-run tester of the clients.
- **Symptom.** An output within 0.008 of one forward pass differed by 0.48 in the audit.
- **Cause.** The audit scores in steps of 512 tokens, and the first steps filled the cache with the short factors.
- **Fix.** Every step uses the factors of the whole sequence.
- **Cost.** None.
- **Test.** `test_longrope_scores_equal_those_of_one_forward_pass`.
