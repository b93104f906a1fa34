# Malformed tool calls were returned with wrong arguments

- **Found by:** a model-run tester of the engines.
- **Symptom:** a call with `args`, or with arguments beside `name`, had `{}`. A missing `</parameter>` merged two arguments. A truncated GLM call lost the rest. A correct call with `</think>` in an argument was missed.
- **Cause:** unknown fields were ignored, and tags were matched without their context.
- **Fix:** each of the first three stays in `content`. The end of reasoning counts only outside a call.
- **Cost:** a GLM call needs its closing tag, so that tag cannot be a stop string.
- **Test:** `test_text_with_a_malformed_call_stays_content`, `test_end_of_reasoning_within_an_argument_is_text`.
