# A request waited without end for a reload that always failed after its download

- **Found by:** a lead in a review, which a fixer reproduced on real processes.
- **Symptom:** each reload failed with an `OSError` at its commit. With a resume timeout of 15 s, the request had no answer after 200 s.
- **Cause:** such a reload is repeated every 5 s, and the bytes of each attempt counted as progress.
- **Fix:** a host no longer reports bytes that three failed attempts have read. The request then ends at the resume timeout, and the retries with it.
- **Cost:** a fourth attempt on one host must pass that offset within the resume timeout.
- **Test:** `test_reload_that_keeps_failing_at_the_same_byte_reports_no_more_progress`.
