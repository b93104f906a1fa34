# One origin's wall clock ended every session

- **Found by:** a model-run tester of the operator's tools, on real processes with libfaketime. The converse was a lead from reading.
- **Symptom:** one origin rebooted with its clock 885 s ahead, and sessions of 15 s got `session_expired` for good. A clock that was behind revived sessions that the other origins had removed.
- **Cause:** only the wall clock measures the time across a reboot. The origin kept that age although its peers had the true one, and a read takes the greatest age.
- **Fix:** when an origin has caught up, it dates each block by the median of the peers that had caught up, or else of all copies. If enough of those peers lack a block, it is removed, as an empty disk would lack it.
  An origin that has caught up copies nothing from one that has not. Differences of up to 5 s are left alone, so an ordinary restart changes no date.
- **Limit:** if a majority reboots and only one or two origins have a block, as with a single origin, nothing outvotes a wrong clock.
- **Cost:** one pass over the blocks at the end of a recovery. No format or message changed.
- **Tests:** `tests/fleet/test_session_reboot.py`.
