# A forked child ended or prolonged its parent's pins

- **Found by:** a model-run developer, as a lead. Reproduced with a real agent and real forks.
- **Symptom:** a child that left a `with` block unlocked its parent's pin, so the agent could reuse the slot without notice. `check()` still
  raised afterward. A child that outlived a killed parent kept the lock and the parent's reported pins. With `ReplicaVersions`,
  the child hung in `close()` and `check()`, and kept the parent's port.
- **Cause:** a `flock` and a connection belong to the open file description, which a fork shares.
- **Fix:** after a fork, the child reopens each pin's record without a lock, and closes its copies of the agent's socket and the listener.
  An inherited `ReplicaVersions` raises `ConfigurationError`, and its `close()` does nothing.
- **Cost:** a process that daemonizes must pin again to hold a slot. Its inherited pin still detects the slot's reuse.
- **Not changed:** a child keeps its copies of a replica's established connections, so the other hosts notice the parent's death by their timeout.
- **Tests:** `tests/versions/test_fork.py`.
