# An adapter whose base was revoked was reported as ready

- **Found by** a model-run tester of adapters.
- **Symptom.** `wait_for_fleet` returned and `/health/NAME` answered 200, while every request got 410.
- **Cause.** Both asked whether workers admit the base's version or a newer one, but no newer base can stand in for an adapter's.
- **Fix.** Both report `version_revoked` if the base of the adapter's newest version is revoked. `wait_for_fleet` checks that once, at its start.
- **Cost.** `wait_for_fleet` makes two more reads of the log for an adapter.
- **Test.** `test_fleet_is_not_ready_for_an_adapter_whose_base_is_revoked`.
