# An idle or leaked session kept a worker on an old version for 15 minutes

**Found by** the in-place fault campaigns. Their wait had been extended by `max_pin_seconds`, and P4 rewritten to exempt any keeper.

**Symptom.** One session without a request kept a one-version worker from serving new versions until it expired.

**Cause.** The planner gave every version with an open session a keeper.

**Fix.** Idle sessions keep their keeper for 20 s. The version's files then stay as a standby copy where a slot is spare, and the next turn
waits for a load. A gateway tells the planner of each turn on a keeper, because heartbeats miss short ones. The campaigns wait 90 s
again, and the checker excuses a keeper for an idle session only at its creation and during faults, which can change the planner.

**Not fixed.** A running request still keeps its worker: an engine with one version cannot both finish it (P8) and serve the head (P4).

**Cost.** A turn after 20 s without any request on its version waits for a load, or with two slots for a download, and costs a worker two loads.

**Tests.** `test_idle_sessions_lose_their_keeper_in_time_for_p4_and_keep_a_standby_copy`, the simulation's `idle_session_on_keeper`.
