# A mesh with descending ranks permuted published rows

- **Found by** a model-run tester of the publisher.
- **Symptom.** With FSDP2 and tensor parallelism on `[[1, 0], [3, 2]]`, the halves of a weight's rows were exchanged.
- **Cause.** `redistribute` selects a new shard by mesh coordinate, but the publisher numbers shards by their rank in the process group, as `full_tensor` does.
- **Fix.** On such a mesh, tensors are redistributed to replicas.
- **Cost.** Each of its ranks holds those tensors whole during the call.
- **Test.** `test_rows_keep_their_order_on_a_mesh_with_descending_ranks`.
