# After two Ctrl-Cs, the next `cluster up` was refused

- **Found by:** a model-run tester, on real processes with MinIO. [The refusal of takeovers](takeover-from-a-cluster-that-may-run.md) exposed it.
- **Symptom:** after two SIGINTs 0.1 s apart, `cluster up` on the same URL asked for `--previous-cluster-stopped`.
- **Cause:** the second signal interrupted the orderly stop, so the origins were killed before they had recorded theirs.
- **Fix:** `cluster up` ignores stop signals after the first. The stop has its own timeouts.
- **Test:** `test_second_signal_does_not_interrupt_the_stop_of_the_servers`.
