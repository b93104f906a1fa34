# A string argument with a top-level description became a number

- **Found by** a model-run tester of the fix that caused it.
- **Symptom.** `80331` became a number if only `allOf` gave its type.
- **Cause.** A top-level property hid the other schemas, even without a type.
- **Fix.** It does so only if it has a type or values.
- **Test.** `test_top_level_property_narrows_that_of_a_base_schema`.
