# Safetensors headers that the library rejects were published

- **Found by** a model-run tester, from reading.
- **Symptom.** A header with a duplicate field, or an empty tensor whose dimensions overflow, gave a version that no engine loaded.
- **Cause.** The parser keeps the last duplicate, and Python's integers do not overflow.
- **Fix.** A publish refuses both. Stored versions are parsed as before.
- **Cost.** The header of a published file is parsed twice.
- **Test.** `test_safetensors_header_that_the_library_rejects_is_refused` and `test_empty_raw_tensor_whose_dimensions_overflow_is_refused`.
