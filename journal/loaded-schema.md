# Comparing schemas as transformers loads them

**Problem.** The `state_dict` of a model must be a valid successor of the checkpoint that it was loaded from. Our rules for that
(a prefix, tied heads by name, a list of old buffers, and the saving conversions) refused 2 of 8 real checkpoints (measured):
`bert-base-uncased` and `t5-small`.

| Option | Result |
|---|---|
| More name patterns | Each architecture adds some. Not built |
| Drop every tensor that `from_pretrained` reports as unused | A lost value head or layer would pass. Not built |
| Run transformers' loading transforms on tensors without storage, for both schemas | Chosen |

A tensor may be dropped only if the class ignores it, or if the pretraining or base class of the same configuration loads it.
The comparison runs only if the stored schemas differ, so once per run. It was meant to replace our own rules, but those remain for
transformers 4, custom architectures and learners without torch.

**Result** (measured, transformers 5.27.1). All 8 real checkpoints pass. Of 278 tiny generated cases, which are causal, sequence-to-sequence and
multimodal models in bfloat16, 276 pass; 80 more architectures could not be generated by shrinking their default configuration.
The two others are refused on purpose:

- `BigBirdPegasusForCausalLM` saves `tie_word_embeddings: true` with an untied head. An engine that follows the setting would answer wrongly.
- `ergo` saves `dtype: float32` with bfloat16 tensors, so it loads as float32. Accepting that would also accept a learner that forgets its cast.

**Tensor subclasses.** Taking a wrapper's inner tensor by shape and dtype is wrong for one that scales it. So the subclass copies its values out, and
the inner tensor is used only if its bytes are equal. That costs one temporary copy of one tensor, and keeps ties.
