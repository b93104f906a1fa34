# `audit` on a mistyped prefix called true outputs mismatched

- **Found by:** a model-run tester.
- **Symptom:** for a named model it exited with 1 and "never published", instead of 2.
- **Cause:** a missing model's object was taken for an absent model, without a check that the archive exists.
- **Fix:** that case reads the archive's head first.
- **Test:** `test_each_record_is_checked_against_its_own_model_and_base`.
