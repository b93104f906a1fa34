# The documented archive size for sparse updates was too small

- **Found by:** a model-run tester of the origins.
- **Symptom:** with 1.1 times "3 x size + 64 deltas", version 156 within `max_pin_seconds` raised `InsufficientSpaceError`.
- **Cause:** the formula had no term for the versions that requests may still pin.
- **Why the product cannot meet it:** the tester's 250 random updates alone, with one full copy, exceed that limit, and each must be kept (P2).
- **Fix:** the manual's formula adds, per protected version, 1.5 deltas and a 32nd of the size, which cover the full copies. The product is unchanged.
- **Test:** `test_documented_size_suffices_for_sparse_updates_within_max_pin_seconds` holds the product to the new formula.
