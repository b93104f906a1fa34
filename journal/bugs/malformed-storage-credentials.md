# A line break in a key ended an origin

**Found by** a model-run tester of the storage, on real processes.

**Symptom.** `publish` raised `PanicException`, and an origin exited with a traceback. An expired token was retried as an outage.

**Cause.** obstore panics on a header or URL that it cannot form, and the panic derives from `BaseException`. S3 answers an expired token with status 400.

**Fix.** `Bucket` converts both to `ConfigurationError`.

**Cost.** None.

**Tests.** In `tests/storage/test_storage_recovery.py`: `test_a_malformed_variable_is_a_configuration_error`, `test_an_expired_token_is_a_configuration_error`.
