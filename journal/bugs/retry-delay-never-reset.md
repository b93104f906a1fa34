# Unrelated crashes of a model doubled its retry delay for good

- **Found by:** a lead in a review, which a fixer reproduced with llama.cpp.
- **Symptom:** a server that was killed after each 32 s of service returned after 0.8, 1.2, 2.3, 4.3, 8.4, 16.1 and 30.1 s. On an old version, the second crash also counted as a repeated failure.
- **Cause:** a successful load did not reset the version's failures.
- **Fix:** 30 s of service do, so a crash loop keeps its backoff. The same run takes 0.6-0.9 s each time.
- **Test:** `test_delay_doubles_only_if_the_model_stops_soon_after_its_load`.
