# A fetched `base_model.json` bound a new adapter to the old base

- **Found by** a model-run tester of the clients.
- **Symptom.** An adapter that was saved over a fetched one ran on the old base model, with logprobs off by 0.65.
- **Cause.** The publisher trusted an existing file, which PEFT does not replace.
- **Fix.** If the host has the named base model, the file must match it.
- **Cost.** The base model is then read once per process, as without that file.
- **Test.** `test_existing_base_model_file_must_match_a_base_that_this_host_has`.
