# A resumed chat on an external server could continue on another prompt

- **Found by:** the project's own journal.
- **Symptom:** with a template that prints the time, or hosts in different time zones, the rest of an output came from another prompt, with no error. The choices of a group could also have different prompts.
- **Cause:** each attempt rendered the messages again, and only a change of date was checked.
- **Fix:** the first attempt reports the prompt's token IDs. Later attempts and the other choices get those. The resume token has their digest; a gateway that renders others ends the request with `not_resumable` before any token.
- **Cost:** the IDs cross the link once, and a gateway holds 4 bytes for each. Within one gateway a change of date no longer aborts.
- **Tests:** `test_chat_keeps_its_prompt_although_the_template_prints_the_time`, `test_chat_continues_on_the_token_ids_of_its_first_attempt`.
