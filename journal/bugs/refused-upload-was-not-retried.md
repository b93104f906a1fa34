# With one origin down, one refusal blocked a publish until its timeout

- **Found by:** a model-run tester, from a lead.
- **Symptom:** a disk that was full for 2 s made the publish wait for 300 s, and fail.
- **Cause:** the publisher never asked a refusing origin again, and still counted on the dead one.
- **Fix:** it asks again while no majority is possible without the refusing origins.
- **Test:** `tests/publisher/test_upload_retry.py`.
