# A hung worker blocked the reload of its version

**Found by** a model-run tester of the hosts.

**Symptom.** After SIGSTOP of the worker on the only host with a session's version, the next turn ended with `version_unavailable`, and no
host reloaded the version. SIGKILL did no harm.

**Cause.** The agent marks a silent worker `worker_lost`, but the planner applied that only to one-version engines. It kept counting the
host as the version's holder and retainer.

**Fix.** The planner ignores every silent worker. It does not declare such a host's versions unplaceable, because the worker may continue.

**Cost.** A pause of more than 5 s can cause a reload that turns out to be unnecessary.

**Tests.** `test_version_of_a_paused_worker_is_reloaded_on_another_host`,
`test_version_of_a_silent_worker_is_reloaded_but_never_declared_unplaceable`.
