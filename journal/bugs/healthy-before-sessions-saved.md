# A refilling origin was healthy before it had saved the sessions

- **Found by:** a model-run review of earlier fixes, as a lead.
- **Symptom:** `/health` was 200 from the end of the copy until the write ended or failed. A failed write already gave 503.
- **Cause:** catching up meant that the sessions were in memory.
- **Fix:** health also waits for the save of the copied records, and of those that were read from a corrupt file.
- **Cost:** one fsync before `/health` is 200.
- **Tests:** `test_refilling_origin_is_unhealthy_until_it_has_saved_the_sessions`, with a stalled write in one process.
