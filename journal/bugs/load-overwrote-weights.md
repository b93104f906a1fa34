# The transformers engine served values that the load had overwritten

- **Found by** a model-run tester.
- **Symptom.** Youtu's loader zeroes the embedding of `pad_token_id`. The engine served that model under the version's digest, and `audit` verified its output.
- **Cause.** Parameters are the copy-on-write mapping itself, so a write in place changed both sides of the comparison.
- **Fix.** After `from_pretrained`, the loader compares that mapping with a second one, and refuses the version with the tensor's name.
- **Cost.** Each load through `from_pretrained`, usually only a worker's first, reads every weight. Requests keep running during the comparison.
- **Test.** `test_tensor_that_the_load_overwrites_in_place_is_named`.
