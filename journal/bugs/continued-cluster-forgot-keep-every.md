# In a cluster that continued an archive, a new model ignored the first `init --keep-every`

- **Found by:** a tester of the operator's tools.
- **Symptom:** `config get` showed `keep_every=5`, but a model that was created later had 0, and its version 5 was dropped.
- **Cause:** the archive recorded the value only for each existing model. Of the values that a new model starts with, a claim had only `max_pin_seconds`.
- **Fix:** a claim also records `keep_every`, in an optional field, and `init` without the option adopts it.
- **Cost:** none. A claim without the field gives 0, as before.
- **Test:** `test_new_model_of_a_later_cluster_has_the_keep_every_of_the_last_init`.
