# `--max-loaded-versions 2` aborted sessions on an idle fleet

**Found by** model-run testers of the gateway and of the hosts, independently.

**Symptom.** A training turn ended with `version_unavailable` at the resume timeout, while every host held its version and no request ran.

**Cause.** The engine unloaded a version only for a newer one. At its limit it refused every other version, even if a loaded one was idle.
The planner knows only the limit 1, so it saw a holder.

**Fix.** A worker records the versions that it has refused to requests which no other worker accepted. It unloads an idle version or an
evaluation's for them, and a busy one after a time slice. The refusal is now `overloaded`, on which a gateway waits.

Lowering the planner's slot count to the limit was rejected: it would have lowered P8's capacity below the documented one.

**Cost.** Above the limit, each turn costs a load and the prefills of the requests that were handed off.

**Test.** `tests/worker/test_version_rotation.py`.
