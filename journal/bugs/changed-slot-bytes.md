# Tokens come from a slot's changed bytes until the agent notices (an assumption)

- **Found by:** the project's list of known issues.
- **Symptom:** after root or a memory fault changes a slot, outputs keep the version's label until the agent's next check.
- **Tried:** the worker compared the files' sizes and times before it sent each token. That stopped every token after a `write`, so the expected failure's case passed. It stopped none after a write through
  a mapping that had been read first, or a change of the memory: on tmpfs, neither updates the time. A comparison took 0.12-0.20 ms for 30 files. Undone: that is a cost at every step for one of three causes, which the agent finds within 0.25 s.
- **Why no complete fix exists:** a memory fault causes no event, so only reading the bytes can show it. A check before or after a step misses a change that is undone in between, so the engine would have to hash the very values that it multiplies,
  inside its kernels and on its GPU copy. Even a separate check costs 0.04 CPU-seconds per GiB at each step. [The ways to block root's write](../host-integrity.md) have failed too.
- **Tests** of the detection: `test_changed_version_is_revoked_by_name_and_replaced`, `test_agent_revokes_and_replaces_a_version_whose_memory_changed`.
