# `init` accepted a lost majority if only named models had versions

- **Found by** a model-run tester.
- **Symptom.** After two of three disks were lost, `init` activated the cluster before it failed on a named model. A model that the survivor had missed then published version 1 again.
- **Cause.** A cluster counted as unused while its default model had no epoch and no version.
- **Fix.** A registered model counts as use.
- **Test.** `test_init_refuses_a_lost_majority_if_only_a_named_model_has_versions`.
