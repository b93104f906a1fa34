# One pending takeover suppressed every refusal for lack of a slot

- **Found by:** a model-run review of the replicas' fixes.
- **Symptom:** for the 10 s of any replica's takeover, the planner declared no version unplaceable, and each such version's grace period started again afterward.
- **Cause:** it treated the slots that were about to return as unlimited.
- **Fix:** each such replica exempts as many versions as it has slots, first those that its hosts hold.
- **Cost:** none.
- **Test:** `test_pending_takeover_delays_only_as_many_refusals_as_its_replica_has_slots`.
