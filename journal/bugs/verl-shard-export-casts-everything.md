# verl's shard export cast every tensor to bfloat16

**Found by** a review of the earlier bug lists (J10).

**Symptom.** With `shard_export`, a router bias of 1.001 was published as 1.0, and 3.4e38 as infinity.

**Cause.** verl's `get_per_tensor_param_shard` casts each floating-point shard before weightcast sees it.

**Fix.** weightcast reads the module's `state_dict` as that method does, and casts with `cast_tensors`, like the export of whole tensors. So `dtype` and `keep_dtype` apply too. The default stays bfloat16.

**Cost.** The exempt tensors of such a job change their dtype, which is a change of the schema. The path for FSDP1 needs a GPU, and has not run.

**Test.** `test_shard_export_keeps_scales_and_router_biases_and_refuses_an_overflow`, and the kept tensor in `test_manager_delivers_each_sync_exactly`.
