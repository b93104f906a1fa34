# A strided shard on an outer mesh dimension could not be published

- **Found by** a model-run tester of the publisher, as a lead. A comparison with `full_tensor` for every pair of placements on four ranks confirmed it.
- **Symptom.** A `DTensor` with placements such as `(_StridedShard(0), Replicate())` was refused, with twice its bytes. With torch 2.6, an uneven strided shard raised a bare `AssertionError`.
- **Cause.** torch reshards a strided placement correctly only if a plain shard of the same dimension accompanies it. Only `RuntimeError` was converted.
- **Fix.** Other strided tensors are redistributed to replicas, as `full_tensor` does. Assertions become `RankFailedError`.
- **Cost.** Each rank holds those tensors whole during the call.
- **Test.** `test_strided_rows_on_an_outer_mesh_dimension_are_published`.
