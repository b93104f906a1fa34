# TLS is off by default

- **Found by** a model-run review of the journal.
- **Symptom.** Anyone on the network path can read weights, prompts and the API key.
- **Cause.** TLS needs certificates that every client trusts, which only the operator can distribute.
- **Considered.** Deriving a certificate from the shared secrets does not work for OpenAI's client or `curl`, which trust a CA file. Refusing clear text beyond loopback stops every released deployment
  without certificates, and every client with an `http://` URL. Neither was built.
- **Test.** `test_default_server_does_not_answer_in_clear_text`, an expected failure.
- **Later:** [clear text beyond loopback is refused](../clear-text.md), and `tests/operations/test_plaintext.py` replaces that test.
