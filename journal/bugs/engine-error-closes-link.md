# An engine's unexpected error at a request's start closed the gateway's link

**Found by** a model-run tester who read the fix for corrupt links; shown with a test engine. Eleven extreme request bodies closed no link.

**Symptom.** Each attempt of that request interrupted all others on the link. Such losses are excused for the resume timeout.

**Cause.** The worker's link handled only a `GenerationError` from the start of a request.

**Fix.** Any other exception is logged and refuses that attempt alone.

**Cost.** None.

**Test.** `test_engine_error_at_the_start_of_a_request_closes_no_link`.
