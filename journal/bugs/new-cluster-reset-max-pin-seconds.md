# A new cluster on an archive reset `max_pin_seconds` to 900

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** the manual says that settings continue, but the value of `init --max-pin-seconds` did not. `init` also printed its own value, whatever was in force.
- **Cause:** the archive stored only the value of `config set`. A claim has the highest value of several generations.
- **Fix:** a claim records its cluster's value from `init`, and an `init` without the option adopts it. `init` prints the default model's live value.
- **Not chosen:** storing it in each registry, like `keep_every`. Every model would need a ballot at its start, and a later, lower limit would wait for the higher one.
- **Cost:** one optional field in a claim, and one in `StoragePrepared`. An archive that only an earlier release has owned, or whose last claim is corrupt, has no value to continue.
- **Tests:** `test_next_cluster_continues_max_pin_seconds_from_init`, `test_init_prints_the_max_pin_seconds_in_force`.
