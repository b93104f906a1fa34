# SGLang turned newlines into U+FFFD with a byte-fallback tokenizer

- **Found by** a model-run tester of the clients.
- **Symptom.** After a prompt whose last five tokens start inside a character, the output's byte tokens became U+FFFD, and a stop string was missed.
- **Cause.** SGLang decodes the output behind those five tokens, and such a tokenizer replaces each byte of an invalid run.
- **Fix.** The plugin drops the leading continuation bytes of these tokens.
- **Cost.** None measured.
- **Test.** `test_rope_parameters_by_layer_type_and_byte_fallback_text`.
