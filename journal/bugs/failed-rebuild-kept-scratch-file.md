# A failed rebuild kept a scratch file open

- **Found by** the simulated campaign on replicas, in one of 180 seeds.
- **Symptom.** After a full copy met a corrupt pack, the origin had one more descriptor for the remaining 35 s.
- **Cause.** The error's traceback held the previously rebuilt chunk. The simulation has no cyclic garbage collection, so a real origin may have freed it later.
- **Fix.** No frame refers to that chunk during the next rebuild.
- **Test.** `test_traceback_does_not_hold_the_previous_chunk`.
