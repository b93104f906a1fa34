# A gateway kept the head and settings of an origin that was cut off from the others

- **Found by** a model-run tester, with the simulated schedule `followed_origin_lags`.
- **Symptom.** The followed origin reached the hosts and the gateway, but no other origin. A single worker that holds one version served no new request beside an old one, because the gateway asked for a turn for the outdated head. A waiting request could end at an outdated `max_pin_seconds`.
- **Cause.** The view took the log's state from the origin that sent it the roster, and that origin is selected by its roster alone.
- **Fix.** A dispatcher subscribes to every origin's `LogNotice`, as hosts do, and takes the newest head, revocations and limit on pins of its cluster. It still follows the hosts' origin for the roster, because only that one gets their changes at once. No message has changed.
- **Cost.** Each origin sends each gateway process and `Client` one notice per commit of a model that it uses, after the hosts' primary notices. This was not measured at scale.
- **Test.** `test_gateway_serves_the_head_while_its_origin_is_cut_off_from_the_others`, and `test_view_has_the_newest_state_that_any_origin_of_its_cluster_has_announced`.
