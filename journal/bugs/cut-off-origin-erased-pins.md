# A cut-off origin erased the evaluations' pins from the storage

- **Found by:** a model-run tester of the archive's fixes, on real processes.
- **Symptom:** a later restore removed a running evaluation's version before its agent had reconnected.
- **Cause:** the origin learned each head from the storage, and wrote [the marks](restore-dropped-pinned-version.md) with only its own pins.
- **Fix:** an origin first reads the pins from a majority. Without one it writes only to add a pin, and keeps the stored ones.
- **Cost:** one round among the origins for each write of the marks. A cut-off origin's scan waits up to 3 s for it.
- **Test:** `test_only_an_origin_with_a_majority_removes_pins_from_the_marks`.
