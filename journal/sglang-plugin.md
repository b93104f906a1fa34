# The SGLang plugin

## Problem

SGLang was tested only against a mock, and its reload could not be verified. The worker randomized the server's weights, reloaded the whole model, required that every
checksum had changed, and compared only the normalization weights with the files. It imitated SGLang's naming rules, and needed `--allow-unverified-reload`.
Process mode ran the same reload, so it could not serve a model for which SGLang refuses reloads.

We had assumed that SGLang needs CUDA. Its wheel runs on the CPU with 22 pinned packages and a module that stands in for its compiled kernels. A start takes about 25 s.

## How does a request reach every rank?

| Option | Judgment, from the source of 1.0.2 |
|---|---|
| `/plugin_weight_update` | Made for this, and a 17-line prototype worked. But it needs a session whose end repeats the post-processing, which would pack our packed weights again. It refuses data parallelism |
| The scheduler's RPC, behind a new route | It waits for every pipeline stage, and assumes that the pipeline is idle. Staging queries arrive while it serves |
| Two new actions of `/weights_checker` | Chosen. It already has the admin key, reaches every kind of rank between two forward passes, and needs one hook. Only the first stage replies, so the worker waits for the other reports |

## Where does the trace end?

The prototype traced only `load_weights`. SGLang also repacks, fuses, and gives drafts the target's embedding, some only when it allocates the KV cache.
The trace therefore lasts until the target's first runner warms up, just before graph capture. Attention exists by then, so the proof runs SGLang's own dummy prefill
instead of calling each kind of layer. That failed on the AMX attention backend, which lacks a method that the dummy buffers read; the plugin supplies it.

## A socket or a port?

SGLang listens only on TCP and calls itself there, for its warm-up. Replacing its listener would have sent those calls, with the admin key, to whatever had the port.
`weightcast sglang` adds a Unix listener to the same server, and gives requests on it the random admin key. The command then has the options of `weightcast vllm`, and no secret to distribute.

SGLang chooses the quantization of some DeepSeek models from the dtypes in the safetensors headers. The launcher's model directory has no weights, so it gets files that
end after their header. Files of full size with zeros would have let a loader that bypasses the plugin read zeros in silence.

## Quantized models without kernels

SGLang's CPU path for int8, int4 and fp8 calls AMX kernels that have no wheel. Declaring AMX for the whole server would have needed stand-ins for normalization, rotary embeddings and collectives too.
The tests declare it only to the code that packs weights, and register six operators in torch. Like the real ones they are opaque to the trace, and change the element order; the int8 one also appends row sums.
This tests SGLang's loaders and post-processing with the plugin, but says nothing about the real kernels.

## What the real server showed

| The mock, or our reading | The server | Change |
|---|---|---|
| A bad request gets 400 | An invalid `stop_regex` gets 500, as does any template error but a ValueError. A gateway tried both on other workers. These were the only such cases among 35 odd values for each field | Both are invalid requests |
| A pause returns at once | With a request still present, the mode `abort` sleeps for 1 s (from its source) | The mode `retract`, and then an abort |
| A loader takes what it is given | The Llama class renames `weight_scale_inv`, skips every scale of a block-fp8 checkpoint, and generates NaN | The trace names the unfilled scales |
| `tie_word_embeddings` applies | The Qwen3-MoE class leaves `lm_head` unfilled | The same |
| The model computes what transformers does | Mistral and Mixtral ignore `sliding_window`: with a window of 16, logprobs differed by 0.5 on average. LongRoPE switches a whole batch to the long factors (from its source) | Refused above that length, by the checks that vLLM has |
| Speculation keeps the distribution | It verifies greedily on the CPU, on Intel GPUs, and on ROCm without rejection sampling (from its source) | Refused |

The mock of SGLang remains for what the server cannot do on demand: hang in an update, restart between two checks, or report settings that need an accelerator.

## Cost

The pause is in `docs/sglang.md`: 70 ms at 135M and 97 ms at 1B, against a target of 0.1 s plus one read. The worker's whole load took 0.59 s and 1.7 s when staging still began after the
hand-off. At 135M, 0.13 s preceded the pause, and 0.38 s were the three probes that check logprobs, one forward pass each. Two of them test only the server's settings, and could run once per server.
The previous reset and reload paused the 135M model for 1.44 s (1.22-1.54), and its whole load took 1.81 s: one run of 5 updates, at a load average of about 20.
