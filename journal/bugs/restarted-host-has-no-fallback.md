# A host that restarts under an unloadable head serves nothing (open)

- **Found by:** the project's list of known issues.
- **Cause:** a worker ignores a fallback file from the time of another agent.
- **Tried:** the new agent leases the file's version, and the worker accepts the file. The test then passes, but P3 breaks. Move the directory away,
  serve the head from a new one, and move the old one back: if the head now fails to load, the worker admitted version 1 after version 2.
- **Why no local fix exists:** that history and a plain restart leave the same files, with equal inode numbers and change times, and the same log.
  P3 forbids in one what the test requires in the other. A new worker cannot be told from one whose disk was emptied either. A majority of origins would have to
  store each worker's version before its first admission on it, which adds a durable write per worker to every update. That was not built.
- **Remedy:** roll back to a version that loads.
- **Test:** `test_restarted_host_serves_the_previous_version_while_the_head_fails`, an expected failure.
