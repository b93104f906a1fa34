# `init` took a listed model without objects for a new one

**Found by** a tester, who backed up only `PREFIX/weightcast-archive/`.

**Symptom.** `init` succeeded. Every named model was empty, and published version 1 again with other weights.

**Cause.** A model was listed before its first object was written, so a missing archive looked like an interrupted creation.

**Fix.** The model's registration is written before `models/NAME`. `init`, and an origin that has no log of the model, refuse a listed model that has neither a registration nor a log record.

**Cost.** `init` makes one listing for each model.

**Test.** `tests/storage/test_missing_models.py`.
