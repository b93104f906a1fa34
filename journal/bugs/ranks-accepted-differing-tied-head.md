# Ranks published an output head that differed from its tied embedding

- **Found by** a model-run tester, on real processes.
- **Symptom.** With `tie_word_embeddings: true`, transformers and vLLM read different heads from one version.
- **Cause.** The comparison needed both tensors on one rank, and was skipped otherwise.
- **Fix.** After the exchange of shards, the owners hash both tensors, and every rank compares the digests.
- **Cost.** If both are stored, one more collective, and their owners read them on the host during the call.
- **Test.** `test_tied_output_head_must_equal_an_embedding_of_another_rank`.
