# A reboot of the origins stopped a resume token's age (narrowed)

- **Found by** the project's list of known issues.
- **Symptom.** On another machine, a token from before the reboot of a majority resumed at any age.
- **Cause.** A gateway replaced its offset from an origin's clock with that of the new boot, although the token has only the earlier clock.
- **Fix.** A gateway or `Client` keeps the offsets of the last 64 earlier boots.
- **Cost.** None.
- **Left.** A process that starts after the reboot, and a direct request to a worker, whose admission record has only the current clocks. The origins
  could relay earlier offsets, with a new message. But after a reboot of every machine, only a wall clock can tell the elapsed time, and the
  guarantees assume nothing of those. Refusing such a token would abort valid requests.
- **Test.** `test_tokens_clock_is_known_after_the_origins_reboot`. Open: `test_tokens_clock_is_known_to_a_process_that_starts_after_the_reboot`.
