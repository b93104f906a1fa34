# A worker with a private copy computed other float32 logits

- **Found by** a model-run tester of the clients.
- **Symptom.** With `--max-loaded-versions 1`, `audit` called 14 of 16 correct outputs of the transformers engine mismatched.
- **Cause.** The copy aligned each tensor to 64 bytes. Other workers and the audit use the file's offsets, at which MKL's products round differently.
- **Fix.** The copy keeps each tensor's offset modulo 64. Aligning all of them would have cost every worker a private copy.
- **Cost.** None. Such a worker's earlier records still differ.
- **Test.** `test_private_copy_has_the_alignment_and_logprobs_of_the_mapped_file`. The tester's script verifies 16 of 16.
