# A request kept generating on an adapter version that a restore had lost

**Found by** a tester, who restored a backup under a running stream.

**Symptom.** The stream ran on 25 s after the restore, and `revoke` could not name its version.

**Cause.** Hosts follow only the base's log, and the gateway read an adapter's entry only at a request's start.

**Fix.** Once the roster has another cluster ID, the gateway compares the adapter version of each running request with the log, every second until a majority has answered. It aborts those that the log lacks with `version_unavailable`.

**Test.** `test_a_restore_ends_only_the_requests_on_lost_adapter_versions`.
