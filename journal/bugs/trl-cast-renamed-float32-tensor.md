# TRL's trainer rounded a float32 module that the checkpoint renames

- **Found by** a model-run tester of the clients.
- **Symptom.** HY-V3's router bias was published in bfloat16, so the fleet chose other experts than the trainer.
- **Cause.** The patterns have transformers' module names, but TRL yields checkpoint names.
- **Fix.** The matching tensors' names are also converted to checkpoint names.
- **Cost.** On a cluster that has the rounded tensor, the new dtype is a schema change.
- **Test.** `test_float32_module_is_not_cast_under_its_checkpoint_name`.
