# The documented archive size for sparse updates was too small

- **Found by:** a model-run tester of the origins.
- **Symptom:** with 1.1 times "3 x size + 64 deltas", version 156 within `max_pin_seconds` raised `InsufficientSpaceError`.
- **Cause:** the formula had no term for the versions that requests may still pin.
- **Why the product cannot meet it:** the tester's 250 random updates alone, with one full copy, exceed that limit, and each must be kept (P2).
- **Fix:** the manual's formula adds, per protected version, 1.5 deltas and a 32nd of the size, which cover the full copies. The product is unchanged.
- **Test:** `test_documented_size_suffices_for_sparse_updates_within_max_pin_seconds` holds the product to the new formula.

## Why the released formula cannot be made true

The script publishes 250 versions of 16 MiB within `max_pin_seconds`, so each must stay readable. Each update gives about 0.995% of the 8.39 million 16-bit words a random value.
By calculation, any encoding needs 16 bits for each value and 8.1 for its position: 0.240 MiB for an update, and 75.7 MiB with the random first version.
The script's limit is 70.1 MiB, with a measured delta of 0.246 MiB. And the formula is a constant, while the information grows with
the number of updates, so some count exceeds it for every encoding. The archive can then only refuse or delay a publish, drop a version that a request may pin, or exceed the limit. Each breaks another promise.
