# The retry of a rollback failed after its tag had moved

- **Found by** a model-run tester.
- **Symptom.** `rollback TAG --request-id X`, repeated as the manual says, asked for a new request ID or said that there is no such tag, although the rollback was published. With `latest` it always did. Following the message rolled back again, to other weights.
- **Cause.** The name was resolved before the request ID was looked up.
- **Fix.** If the request ID has appended a rollback, a name stands for that rollback's target, as a base's tag already does in the retry of a publish. A number must still match.
- **Cost.** The log does not store the name, so reusing a request ID with another tag returns the earlier rollback instead of an error. The result names its target.
- **Test.** `test_retry_returns_the_earlier_rollback_after_its_name_has_moved`.
