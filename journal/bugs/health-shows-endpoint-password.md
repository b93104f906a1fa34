# `/health` showed a password in the storage's endpoint

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** during an outage of the storage, the user and password of `AWS_ENDPOINT` were in `/health`, `status` and the origins' logs.
- **Cause:** the library's error quotes the request's URL.
- **Fix:** a storage error omits the user information of every URL, and no longer chains the library's error, which a traceback would print. The refusals of an archive URL, of `--server-url` and of a gateway's URL omit it too.
- **Cost:** none.
- **Tests:** in `tests/storage/test_error_redaction.py`: `test_error_omits_the_password_of_a_url`, `test_refusal_of_an_archive_url_omits_its_password`, `test_refusal_of_a_plaintext_url_omits_its_password`.
