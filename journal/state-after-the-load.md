# State that vLLM derives after its load

## Problem

An update writes parameters. A copy that vLLM makes later, in its model runner or its first forward pass, keeps the old version, and outputs then mix two. The guard was a list of five attribute names from vLLM 0.32.
Two of them were gone in 0.36, which has a new copy in the model runner, so the guard passed silently.

A W8A8 model showed the other half: the self-test compared parameters, and the int8 kernel computes from its own memory. After a reload it pointed to freed scales, and took its output dtype from torch's default,
which vLLM sets only for the first load. It returned token 0 or NaN with status 200.

## Options

| Option | Outcome |
|---|---|
| Update the list | It fails open again with the next release |
| Trace the first forward pass | Not built: a dispatch mode conflicts with compilation and CUDA graphs |
| Start on NaN weights, so that any stale copy gives NaN | Not built: it is complete, but NaN would reach expert routing and the KV cache |
| Run the whole model before and after the test reload | Not built: inside the loader attention has no cache, and returns uninitialized memory |
| Trace from the loader's return to the creation of the weight-transfer backend, and compare an inventory of the model's tensors before each update | Chosen. It needs no names, and fails closed |
| Compare each linear layer's and each expert layer's output before and after the test reload | Chosen |

The inventory cannot tell a derived tensor from a scratch buffer, so it can refuse a model that would be correct. On the CPU build it refused none of the tested Llama, Mixtral and int8 servers. No GPU build was run.

The trace now [continues through the first forward pass](traced-layouts.md), and what it finds is updated instead of refused. The inventory remains for later state.
