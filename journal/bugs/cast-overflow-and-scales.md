# A cast made finite weights infinite, and rounded quantization scales

- **Found by** a model-run review of the manual, which documented both.
- **Symptom.** `dtype="float16"` published infinity for 70,000. `dtype="bfloat16"` rounded `weight_scale_inv` and a router's `e_score_correction_bias`. So did the casts for TRL and verl.
- **Cause.** Every floating-point tensor was cast as `tensor.to` does, without a look at the result.
- **Fix.** Each cast block is checked for new infinities, which refuse the publish. Scales and router biases are exempt by the last part of their name.
- **Cost.** 0.03 to 0.06 more CPU-seconds per GiB of bfloat16 on the host, in three runs on a shared machine. On a GPU, a narrowing cast synchronizes once for each tensor; that was not measured.
  A head whose scales were cast has another schema.
- **Left.** A scale with an unusual name needs `keep_dtype`. With `shard_export`, verl casts before the publisher sees a tensor.
- **Test.** `test_overflow_publishes_nothing_and_leaves_the_publisher_usable`, `test_overflow_of_a_cast_on_one_rank_is_refused_on_every_rank`, `test_cast_of_a_trainers_tensors_refuses_only_new_infinities`
  and `test_quantization_scales_and_router_biases_keep_their_dtype`. The two tests that compare every value with torch's cast now expect the refusal for those that overflow.
