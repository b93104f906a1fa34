# With one origin down, one refusal blocked a publish until its timeout

- **Found by:** a model-run tester, from a lead.
- **Symptom:** a disk that was full for 2 s made the publish wait for 300 s, and fail.
- **Cause:** the publisher never asked a refusing origin again, and still counted on the dead one.
- **Fix:** it asks again until the upload is decided, after 1, 2, 4... s. A first fix asked only while another origin was disconnected, and a tester showed that it missed a hung one.
- **Test:** `tests/publisher/test_upload_retry.py`.
