# The loss of the planning origin cancelled a reload for which a request waited

- **Found by:** a tester's lead, that a zone's loss costs a `Client` repeated reloads. A fixer reproduced it on real processes with a gateway, which shares that code.
- **Symptom:** the planning origin was paused 8 s into a reload of 17 s. The host started the download again, and the request took 29 s.
- **Cause:** a request for a holder lasts 2 s on each origin. The gateway renewed it 1 s after the planner's answer or its timeout of 2 s, so it expired on the origin that took over.
- **Fix:** the renewal interval starts when a query is sent.
- **Cost:** up to three unanswered queries per version instead of one.
- **Test:** `test_request_is_renewed_while_the_planning_origin_does_not_answer`.
