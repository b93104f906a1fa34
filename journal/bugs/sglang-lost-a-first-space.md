# SGLang dropped a completion's first space

- **Found by:** a model-run tester of other fixes.
- **Symptom:** with a byte-fallback tokenizer, after a prompt that ends with an emoji and two special tokens.
- **Cause:** a regression: the fix for U+FFFD cut a split character off the prompt's tail, which left only special tokens before the output.
- **Fix:** the tail is extended to the character's first byte. Five special tokens still lose the space, as before.
- **Test:** `test_prompt_tail_starts_at_a_character`.
