# A string argument behind a JSON pointer became a number

- **Found by** a model-run tester of the engines.
- **Symptom.** With `"$ref": "#/properties/source"`, the string `80331` was returned as a number.
- **Cause.** Only references into `$defs` and `definitions` were resolved.
- **Fix.** Any local JSON pointer is.
- **Cost.** None.
- **Test.** `test_string_type_is_found_behind_references_and_enumerations`.
