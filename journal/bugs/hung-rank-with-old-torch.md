# With torch 2.6, a hung rank blocked the others beyond their timeout

- **Found by** the model that fixed the publisher, when a new test ran with the oldest dependencies.
- **Cause.** That release ignores the timeout in the options of a Gloo all-to-all, so the group's default of 30 minutes applied.
- **Fix.** The wait has the timeout too. The operation is then still pending, and freeing the backend would wait for it, so a receive that
  times out makes Gloo close the group's connections.
- **Test.** `test_publish_and_close_end_while_another_rank_hangs`, which fails without the fix only with the oldest dependencies.
