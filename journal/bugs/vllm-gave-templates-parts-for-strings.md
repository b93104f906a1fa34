# vLLM rendered Gemma 4's and Qwen3-VL's chats differently from transformers

- **Found by:** a model-run tester of other fixes.
- **Symptom:** a system message got an extra space, or was printed as a Python list.
- **Cause:** if a template can loop over content, vLLM turns each string into a list of parts.
- **Fix:** the plugin joins the parts again, unless the template then omits a user's text, as those that take only parts do. Such a chat is rendered twice.
- **Test:** `test_template_gets_strings_unless_it_takes_only_parts`, without a server. The tester's probe of Gemma 4 shows no difference on the real one; Qwen3-VL was not rerun.
