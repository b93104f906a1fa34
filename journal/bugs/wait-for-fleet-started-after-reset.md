# `wait_for_fleet` omitted a host whose connection had just been reset

- **Found by:** a lead in a review, which a fixer and a model-run tester reproduced on real processes.
- **Symptom:** the call returned after 0.2 s, and a worker then admitted the previous version (PUB-12).
- **Cause:** an origin removes a host when its link closes, and the call knew only [the departures that it had seen](wait-for-fleet-omitted-a-host.md).
- **Fix:** a roster's snapshot also has the last reports of hosts that left within the silence timeout, and the call counts them as such departures. Gateways ignore them.
- **Cost:** a new field in the protocol. A host that stops just before the call, without the version, delays it by 3 s.
- **Test:** `test_new_reader_counts_a_host_whose_link_has_just_closed`.
