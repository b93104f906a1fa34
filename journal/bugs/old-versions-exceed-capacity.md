# Requests on more versions than the fleet can hold (open)

- **Found by:** the project's list of known issues.
- **A keeper misses P4.** Its engine holds one version. To serve the head, it must move the request to a worker that then has the same conflict, or abort it. Taking turns would cost two loads and a prefill per keeper at every publish, and
  could not move direct or stateful requests. That was not built. The test is `test_worker_with_a_long_request_serves_the_head_within_30_seconds`.
- **More old versions than slots, or a single one-version worker.** The versions cannot be resident at once within PIN-1's bound. A request could only wait until another version drains, for up to `max_pin_seconds`, which is also
  its own lifetime, and the single worker would refuse new requests meanwhile. That was not built either. The tests are `test_small_fleet_finishes_requests_on_more_old_versions_than_it_has_slots` and `test_session_outlasts_a_publish_on_a_single_worker_with_one_version`.
