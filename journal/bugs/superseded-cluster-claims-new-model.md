# A superseded cluster claimed a new named model

**Found by** a tester, who cut the old origins off from the storage during a model's first publish.

**Symptom.** When the link returned, the old cluster confirmed a version of that model. Its successor was fenced for the model, or never listed it.

**Cause.** Each model has its own claim, which depended only on the number in the cluster's registration. The old origins registered after their successor, and checked the default model's claim only in memory.
For the same reason, a record that a predecessor appended between a successor's registration and its claim fenced the successor for good.

**Fix.** The default model's claim decides. Before each claim of a named model, an origin lists the model, reads its tail, and reads the default model's log from the storage.
A cluster that has no entry of the model may then follow any tail.

**Cost.** Two more storage reads for each claim of a named model, and for each origin's registration of one.

**Test.** `tests/storage/test_model_takeover.py`.
