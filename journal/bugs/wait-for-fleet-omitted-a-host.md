# `wait_for_fleet` returned while a connected worker admitted the old version

- **Found by:** a model-run tester of the core.
- **Symptom:** a host with a load of 12 s lost its link to the first origin, and the call returned after 3.1 s.
- **Cause:** that origin ignored relayed heartbeats until it had removed the silent link's host, which was then missing until the next one. The call trusted one sample of the roster.
- **Fix:** the origin keeps the last relayed report, and applies a recent one in the step that removes a silent link. A closed link can precede any relayed report, so the call also
  keeps counting the workers of a departed host that were not ready, for one silence timeout.
- **A regression of the first version:** it applied any relayed report, also after a disconnect. A host that stopped just after its start then stayed for 3 s more,
  and `test_disconnected_and_silent_hosts_leave_the_topology` failed once.
- **Cost:** a host that really stops during the call delays it by that timeout, 3 s up to 1,500 hosts.
- **Fixed separately:** [a call that starts just after a link has closed](wait-for-fleet-started-after-reset.md).
- **Tests:** `test_relayed_report_replaces_that_of_a_link_that_has_gone_silent`, `test_departed_worker_that_was_not_ready_counts_until_its_host_could_have_returned`.
