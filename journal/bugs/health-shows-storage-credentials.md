# `/health` could show the storage's session token

- **Found by:** a model-run fixer, from the manual's statement that `/health` quotes errors and needs no secret.
- **Symptom:** against a mock that repeats the request's token, as S3's error bodies do, the storage error held the session token. An origin puts that error in `/health`, `status` and its log.
- **Cause:** the error quoted the storage's whole response.
- **Fix:** the elements that hold a token, a key ID, a signature or the signed request are removed. The library already redacts Azure's URLs. `/health` still shows causes, paths and addresses without a secret, which probes and operators rely on.
- **Cost:** none.
- **Tests:** `test_error_omits_the_credentials_that_the_storage_repeats`.
