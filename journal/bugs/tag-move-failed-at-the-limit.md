# `tag --move` failed in a model with 1,024 tags

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** the move raised `LimitExceededError`, although it adds no name.
- **Cause:** its temporary tag counted toward the limit.
- **Fix:** temporary tags may exceed the limit by 64.
- **Cost:** none.
- **Test:** `test_tag_moves_in_a_model_with_the_most_tags`.
