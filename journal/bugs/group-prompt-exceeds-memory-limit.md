# A group's prompt details escaped the memory limit

- **Found by:** a model-run tester of the new memory limit.
- **Symptom:** one request with `n` = 512 and `return_token_ids` grew a gateway by 210 MiB at a limit of 64 MiB.
- **Cause:** the details were counted once, and formatted for each choice.
- **Fix:** each choice reserves their formatted size before any is formatted.
- **Cost:** none.
- **Tests:** `test_prompt_details_count_for_each_choice`.
