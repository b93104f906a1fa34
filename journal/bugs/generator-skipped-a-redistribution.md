# A generator that omitted a `DTensor` blocked the other ranks

- **Found by** the project's list of known issues; left open by [the fix for mappings](omitted-tensor-blocked-the-ranks.md).
- **Symptom.** The other ranks waited for their process group's timeout, whatever `timeout_seconds` was. So they did if the generator hung.
- **Cause.** A rank entered the collective without knowing that the others would.
- **Fix.** It first announces the tensor in the rounds that choose the shards' holders, and waits for the ranks that the collective would wait for.
  If one of them has ended, or has another tensor, none enters. The rounds have the publish's timeout.
- **Cost.** At least one exchange for each redistributed item of a generator. 200 small ones on two ranks took 3.4-4.0 s instead of 0.8-1.5 s,
  at a load average of about 60 on 32 cores. In another measurement on a loaded machine, a generator with 300 redistributed `DTensor`s
  took 3.9-8.1 s, against 0.9-2.9 s before. Mappings and tensors that are sharded by rows pay nothing.
- **Left.** A rank that hangs inside the collective. A shorter timeout on the trainer's process group would close that group.
- **Tests.** `test_publish_keeps_its_timeout_if_a_generator_skips_a_redistribution`, `test_generator_that_skips_a_redistribution_is_refused`.
  Open: `test_publish_keeps_its_timeout_if_a_rank_hangs_inside_a_redistribution`.
