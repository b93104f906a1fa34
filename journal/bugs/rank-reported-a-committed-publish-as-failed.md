# A rank reported a definite failure for a committed version

- **Found by** a model-run tester of the publisher, with a congested link that failed at the commit.
- **Symptom.** Rank 1 raised `RankFailedError`, which means that nothing was published, while the version was in the log.
  A rank's `PublishOutcomeUnknownError` also lacked the `request_id` for the retry.
- **Cause.** The last exchange before the commit can succeed on rank 0 and fail on another rank. Only a failure of the exchange after it
  counted as an unknown outcome.
- **Fix.** Rank 0 commits only after one more exchange, whose failure every rank reports as unknown. Every rank learns rank 0's `request_id`.
- **Cost.** One exchange between the ranks per publish.
- **Test.** `tests/publisher/test_rank_outcomes.py` fails the link at each exchange in turn.
