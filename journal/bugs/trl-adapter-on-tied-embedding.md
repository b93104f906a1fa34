# TRL published another policy if an adapter changed a tied embedding

- **Found by** a model-run tester's lead, which a model-run fixer reproduced with TRL's real trainer.
- **Symptom.** With LoRA on `embed_tokens`, or that module in `modules_to_save`, the version's logits differed from the trainer's, with no error.
  With `lm_head` in `modules_to_save`, the version had the trained head, but its configuration told engines to use the embedding instead.
- **Cause.** PEFT then trains the two apart. TRL still yields their shared parameter once, and the configuration still said that they are tied.
- **Fix.** Such a model is published with both tensors and `tie_word_embeddings: false`.
- **Cost.** The version grows by the output head. Its schema differs from that of the tied model.
- **Test.** `test_adapter_on_a_tied_embedding_publishes_the_trainers_output_head`.
