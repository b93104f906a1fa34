# `ReplicaPin.check()` could report a revoked pin as incomplete

- **Found by** `test_python_api_pins_one_version_on_every_host`, which failed in 1 of 16 runs.
- **Symptom.** Just after a member was lost, `check()` raised `RequestRefusedError` instead of `PinRevokedError`.
- **Cause.** The event loop revoked the pin between the check for a revocation and that for completeness.
- **Fix.** Completeness is read first.
- **Cost.** None.
- **Test.** `test_revocation_during_a_check_is_reported_as_one`.
