# A `DTensor` in `metadata` raised a bare `RuntimeError`

- **Found by** a model-run tester of the publisher.
- **Cause.** Its `tolist` raises that class, which the conversion to JSON did not expect.
- **Fix.** It becomes `InvalidMetadataError`.
- **Test.** `test_unreadable_tensor_in_metadata_is_invalid_metadata`.
