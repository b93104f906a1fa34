# A publish outlasted its timeout while a full copy was written

- **Found by** a model-run tester of the publisher, with an iterator and a slow link to the storage.
- **Cause.** Replacing the base waited without a timeout for the full copy that read the previous one.
- **Fix.** That wait ends with the request's timeout. The replaced base is then kept, and the next publish waits for the copy before it uploads.
- **Cost.** The replaced copy of the weights stays until the next publish.
- **Test.** `test_publish_ends_by_its_timeout_while_a_full_copy_is_stalled`.
