# A storage outage aborted the requests that waited for a reload

**Found by** a model-run tester of the hosts.

**Symptom.** The storage answered 503 for 40 s. A session's turn got `version_unavailable` after 14 s, "the hosts failed to reload it".

**Cause.** An agent reported every error as a failed reload, and the planner gives a version up after three such hosts, or all of them.

**Fix.** A transient error is reported as a deferred reload. Another host then tries, but the version is not given up. Keepers do the same.

**Cost.** In a longer outage, the requests wait for the gateway's resume timeout before they abort.

**Tests.** `test_transient_error_defers_a_reload`, `test_deferred_reloads_move_to_other_hosts_and_are_never_given_up`.
