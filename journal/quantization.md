# Quantizing on publish

## Problem
Labs train in bf16 and serve fp8 or int8. If the engine quantizes, its memory is a function of the checkpoint that no patch can follow, and every update is a reload.
If the learner does, engines only copy bytes. The doubt was sparsity: a scale that follows its block's maximum changes with that one value, and might take
16,384 values with it.

## The scales
`experiments/quantization_scales/compare_scales.py` runs 12 AdamW policy-gradient steps of SmolLM2-135M-Instruct on fp32 master weights, and quantizes the whole 128 by 128
blocks of its matrices (90 million values) after each. A scale is the maximum over 448 or 127, rounded up to some number of mantissa bits. Measured means of 11 deltas, at a learning rate of 3e-6:

| Format | Scale's bits | Source | RMS error | Values changed | Scales changed | Share of the changes under a changed scale | Delta |
|---|---|---|---|---|---|---|---|
| fp8 | 23 | bf16 | 2.650% | 0.0589% | 0.023% | 2% | 104 kB |
| fp8 | 23 | fp32 | 2.644% | 0.0575% | 97% | 97% | 108 kB |
| **fp8** | **0** | bf16 | 2.663% | 0.0552% | None | 0 | 99 kB |
| fp8 | 0 | fp32 | 2.648% | 0.0550% | None | 0 | 99 kB |
| int8 | 23 | bf16 | 0.865% | 0.0291% | 0.035% | 19% | 53 kB |
| int8 | 23 | fp32 | 0.849% | 0.0242% | 99% | 99% | 174 kB |
| **int8** | **7** | bf16 | 0.868% | 0.0291% | 0.035% | 19% | 53 kB |
| int8 | 7 | fp32 | 0.852% | 0.0290% | 0.034% | 18% | 53 kB |
| int8 | 3 | bf16 | 0.904% | 0.0239% | 0.002% | 6% | 46 kB |
| int8 | 0 | bf16 | 1.280% | 0.0165% | 0.0004% | 2% | 34 kB |

The order is the same at 1e-6 and 1e-5. At 1e-6, exact int8 scales from fp32 cost 120 kB against 21 kB.

**The fear was wrong.** A step moves every weight by about the same amount, so the largest one moves least in relative terms. A changed scale costs about 6% of an fp8 block
and 16% of an int8 row, and is rare. What does cost is an exact scale from fp32 masters: the scales themselves then all change, and outweigh the values.

- **fp8 takes powers of two.** A floating-point format loses almost nothing by it (2.663% against 2.650%), no scale changed in 33 steps,
  and both the division and the dequantization to bf16 are exact.
- **int8 takes 7 bits,** so a scale is a bf16 value, and a loader that holds scales in the model's dtype computes the same as one that holds float32. Three bits would save 13% of a delta
  that is already 18 times smaller than bf16's, for 4% more error. A power of two adds 47% to the error.
- **Scales that persist between versions** (kept until a value overflows) were not built. They could save at most the 19% above, and the digest would depend on the publisher's history, so a
  restarted learner would publish other bytes for the same weights.

## Which tensors
A list of names to skip fails silently on the next architecture: one quantized matrix that a loader does not expect is read without its scales. A list of names to quantize,
with every other matrix declared in the configuration, can only cost memory. Asking transformers for the model's linear layers would exclude architectures that it lacks.
The decision uses one tensor's name and shape, because a generator shows no more.

Partial fp8 blocks are refused. transformers derives the block size from the shapes when it dequantizes, so it raises for 576 rows and would read 192 rows as two blocks of 96.
vLLM refuses such matrices if it fuses them. Leaving them unquantized automatically would need their fused siblings, which a generator has not shown yet.

transformers 5.19 raises on int8 experts: it converts only packed or fp8 ones.

## Blocks across ranks
FSDP's row shards rarely end at multiples of 128. Reducing the maxima across ranks would move the fewest bytes, but is a new collective for each tensor, with its own ways to deadlock. The publisher
already gathers DTensors under checks of order and membership, so such a tensor takes that path, and each rank keeps a copy of whole blocks. It costs what one forward pass gathers.

## Equal bytes on every device
CUDA divides by a scalar by multiplying with its reciprocal, and the CPU divides, so the code multiplies by a constant and divides only by tensors. A NaN's bits and its conversion to int8 differ
between devices, so a non-finite block gets a constant scale and zeros. Refusing it would need a synchronization, and an unquantized publish does not look at values either.
