# Exact recomputation with a real model

## Problem

The audit must tell version n from version n + 1, which differ in about 1% of their bf16 elements, and a resumed request
must pass it too. bf16 logits depend on the shape of the forward pass.

## Options

Measured on SmolLM2-135M-Instruct, 2 threads, 4 prompts of 64 tokens at temperature 1, on a shared 32-vCPU AMD EPYC virtual machine. The reference is the
original generation, with one token per pass.

| Recompute 64 tokens by | Time | Equal logprobs | Largest difference | Same random number picks another token |
|---|---|---|---|---|
| One pass over all tokens | 0.13-0.19 s | 1 of 256 | 0.21 | 74 of 256 |
| The same passes as the original | 2.6-4.7 s | All (tested on a tiny model) | 0 | 0 |

One pass is 20 times faster, but an audit built on it needs a tolerance of 0.2 in log probability. I did not measure how far one optimizer step
moves a logprob, but I would not trust such a tolerance to expose a mixed output. The engine therefore replays, in audits and in resumptions, with a batch size of 1. Users
who need throughput need a GPU server anyway.

1, 2, 4 and 8 threads gave identical tokens and logprobs on one prompt of 32 tokens, so the thread count was no engine parameter at first. That was [wrong](bugs/audit-thread-count.md).

The random number for each step is a hash of seed, prompt and position, so no generator state has to move with a request.

## Result

`examples/async_rl.py --step-count 10` on two workers, plus one chat stream whose worker was killed after 15 of its 60 tokens: the audit verified all 41
outputs (860 tokens, 7 versions). When 8 of them were relabelled with the next version, one optimizer step away, it rejected all 8.

## Loading

`from_pretrained` in the stored dtype makes no private copy: three more versions added 2.6 MiB of anonymous memory in total. It sets torch's global default
dtype while it runs, so loads share the inference thread, and each pauses generation for 0.23-0.32 s. It only warns about a missing tensor and initializes it randomly; the engine turns
that into a failed load.
