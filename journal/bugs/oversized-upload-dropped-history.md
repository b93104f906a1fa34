# An upload that could never fit made the origins drop every unprotected version

- **Found by:** a tester of the core.
- **Symptom:** the first publish of a 256 MiB model into a limit of 200 MiB was refused, after every origin had dropped all 56 unprotected versions of another model.
- **Cause:** an origin dropped versions for the upload's size without checking that this could suffice. So did each of the upload's writes, and the periodic reservation of every model.
- **Fix:** an upload that is larger than its model's head, and than the free space plus all unprotected versions, uses only the free space. Its bytes count for retention once it is sealed. A refill of such a size drops nothing either.
- **Rejected:** estimating the stored size from the first chunks is a guess, and storing the upload beyond the limit needs a disk that may not have the space.
- **Cost:** such an upload is refused if only its compressed size would fit in the place of old versions.
- **Test:** `tests/archive/test_oversized_upload.py`.
