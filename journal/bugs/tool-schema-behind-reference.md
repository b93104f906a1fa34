# The arguments of a recursive tool became strings

- **Found by** a model-run tester of the clients.
- **Symptom.** With a top-level `$ref`, as pydantic writes for a recursive model, `3` became `"3"`.
- **Cause.** Only top-level `properties` were read.
- **Fix.** The traversal that finds an argument's type now finds the properties too. Top-level ones take precedence: a model-run tester showed that a wider type in `allOf` otherwise made an integer a string.
- **Test.** `test_argument_types_are_found_behind_a_top_level_reference`.
