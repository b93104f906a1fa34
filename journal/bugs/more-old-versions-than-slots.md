# Requests abort if they pin more old versions than the fleet has slots (open)

- **Found by** a model-run review of the journal.
- **Symptom.** Long trajectories abort on a small fleet, and a single worker with one version loses its sessions at each publish.
- **Cause.** Memory is bounded, and the head must be served within 30 s. Such a request ends with an explicit reason, as P6 requires.
- **Not built.** Alternating old versions in a slot would finish them, but each change costs a download. On a single worker, new requests would be refused meanwhile, which misses P4 and P7.
- **Tests.** `test_small_fleet_finishes_requests_on_more_old_versions_than_it_has_slots` and `test_session_outlasts_a_publish_on_a_single_worker_with_one_version`, expected failures.
