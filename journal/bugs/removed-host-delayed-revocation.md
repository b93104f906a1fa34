# `revoke` could not confirm for 16 minutes after a host was removed or rebooted

- **Found by:** a model-run reader of the manual.
- **Symptom:** after any scale-down or replaced pod, `revoke` timed out and named the host.
- **Cause:** workers outlive their agent, so the origins kept a stopped host for `lease_seconds + max_pin_seconds`.
- **Fix:** an agent that stops cleanly without a connected worker disables generation in the admission record, and then tells the origins to remove the host. The flag lasts until the next lease, also across restarts, and a worker forgets its deadline when the file is replaced. So a worker that the agent has overlooked returns no token. Lease sequence numbers start at the boot clock, so a late message cannot remove a restarted agent. The systemd units and the Kubernetes pod already stop the agent last.
- **Limits:** a host that crashes or loses power looks like one that is [cut off](lease-and-recovery-waits.md).
- **Cost:** a worker that is not connected at that stop, or whose agent restarts on an empty directory, ends its requests until the host has a lease again.
- **Tests:** `test_revocation_is_confirmed_after_a_host_has_stopped_cleanly`, `test_late_removal_keeps_a_host_that_has_a_newer_lease`.
