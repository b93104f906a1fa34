# After a restore, requests for a lost model got the weights of `default`

**Found by** a tester, with `--omit-model`, and with a backup from before the model's first publish.

**Symptom.** Gateways answered `model: "policy"` with status 200 and the weights of `default`.

**Cause.** Any name stands for `default` while the catalog has no named model, and a restore can empty the catalog.

**Fix.** A restore sets `may_have_lost_models`, which gateways get with the catalog and hosts with the log's notices. On storage, `restores/lost-models` passes it to later clusters.
No backup shows whether a model was created after it, and hosts and gateways may have restarted, so only the operator knows. `--only-default-model` declares it, and is refused if the backup lists a model.

**Cost.** After a restore without that option, clients that send an arbitrary `model` get 404. Three messages and the settings have one more optional field.

**Test.** `tests/models/test_lost_models.py`.
