# Adapters for TRL and verl

Both frameworks mix versions by design: TRL 1.21 pauses vLLM with its requests and caches intact, and verl 0.10 aborts and
continues them. The options below come from reading their source; only the chosen ones were built.

## TRL

| Question | Options | Choice |
|---|---|---|
| Where to attach | Imitate vLLM's control routes on the gateway, or subclass the trainer | A subclass. Weights go over NCCL, which no route can replace. TRL creates its transfer object itself, and that requires vLLM, so the name is replaced during the constructor. This and several private methods tie the extra to one minor release |
| Staleness | TRL labels a group with its count of syncs, which it raises before the transfer. That is safe only because vLLM is paused. We could block each sync on `wait_for_fleet`, hold new groups until the newest version is served, or relabel | Relabel from the log's metadata of the session's version. The first option stalls the learner, and the second the fleet |
| A restarted job | The fleet still serves the earlier run, whose steps may be higher than the checkpoint's | Each run has an ID, and a session on another ID is discarded. Safety then does not depend on the wait at the start, which can accept half of the workers |
| An aborted rollout | Repeat it, train on the rest of its group, or drop the group | Drop it. A repetition would have another version and a used environment, and the rest are the short rollouts |
| Temperature and truncation | TRL divides by the sampler's processed probabilities, and ours are raw | Refuse them. They need a logprobs mode in every engine, and the candidate set of each token |
| Several prompts per request | TRL's synchronous client sends them | Not added. That client also sends no API key and needs vLLM's routes for NCCL, so it would still fail |

A wrong guess: that the trainer runs on a CPU. Its tree attention calls FlashAttention, and its constructor asks CUDA for the
device's name. The example replaces both. A test compares the resulting logprobs with the fleet's, in float32, to 1e-4.

For the tutorial, the untrained model scored 0.14 on "What is a + b?" and 0.06 on "Add a and b." (64 samples of 16 tokens
each). TRL discards a group whose rewards are equal, so the first wastes fewer rollouts. The tutorial shows the first run.

## verl

- **Identifying the version.** A lookup by `global_steps` is wrong after a restart: the host holds the earlier job's version of that
  step, and the receiver starts before the new one is committed. `build_topology` runs for every sync and reaches both sides, so it
  issues an ID. Receivers compare it with their host's current version, and need no token.
- **Copies.** verl's vLLM adapter copies tensors with `non_blocking=True`, after the generator has moved on. The receiver therefore
  copies each tensor to the device, checks the pin, and only then yields it.
- **The pause.** verl aborts generation before the transfer. A manager that waited for the hosts first would shorten the pause to the load,
  but 0.10 never reads its option `checkpoint_manager_class`.
- **No Ray in tests.** Ray 2.61's usage module can query cloud metadata addresses before it checks whether statistics are enabled. The
  tests run verl's manager and workers over a process pool instead.

## verl's shard export and delta flushes
With whole tensors, every trainer rank gathers the model, and every rollout worker copies it to its device. verl 0.10 has a hook against each. Both are options, because neither fits every job:
the FSDP export casts everything to bfloat16 and skips LoRA and quantization, Megatron's has other names and layouts, and only the SGLang adapter takes `delta_flush`.

- verl's own delta export was not used. It keeps a second base, and its changes have no checksum of the result.
- The agent can list a version's changed offsets without reading it, but only as a hint, and verl's loader verifies nothing. So a worker compares two verified versions.
- The ranks of a server gather each flush, so their numbers of flushes must agree even if one host has lost the base. Flushes therefore follow the tensors' sizes, not the changes.
- Only a server's first rank learns that a flush failed. So a version becomes the base in `finalize`, which verl calls after every worker has succeeded.

No time was measured: no rollout server runs here.
