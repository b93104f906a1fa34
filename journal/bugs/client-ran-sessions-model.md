# A client for one model ran another model's session

- **Found by** a model-run tester.
- **Symptom.** `Client(model="reference").generate(..., session=policy_session)` scored with the policy. The response's label was right.
- **Cause.** With a session, the client dropped its own model instead of comparing the two.
- **Fix.** A named model of the client counts as the request's `model`, so the mismatch is refused as it is over HTTP.
- **Test.** The last requests of the first test in `tests/models/test_model_serving.py`.
