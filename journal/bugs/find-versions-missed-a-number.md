# `find_versions` missed `lr=1e-6`

- **Found by** a model-run tester of the publisher.
- **Cause.** The text was compared with Python's own JSON for the value, which is `1e-06`.
- **Fix.** The text is decoded, and the values are compared.
- **Test.** `test_find_versions_accepts_every_json_text_of_a_number`.
