# A holder that only its gateway could not reach blocked the reload of its version

- **Found by** the project's list of known issues.
- **Symptom.** A request ended with `version_unavailable` at the resume timeout, although other hosts had free slots.
- **Cause.** The holder's heartbeats still reached the planner, which therefore added none.
- **Fix.** A gateway's request for a version names the workers that it has not reached for 5 s. The planner then adds a holder in a spare slot,
  [as for one that is too far behind](lagging-worker-ran-evaluations.md). The gateway repeats its request while it has requests on that version:
  without that, the simulation released the second keeper and loaded it again. The 5 s keep a reset link from causing a load. Reachability
  ranks below admission, so a gateway that reaches no worker changes no plan.
- **Cost.** One more field in `RequestVersion`. The request waits for the worker timeout, up to 5 s more, and the reload.
- **Left.** The unreachable holder keeps its slot, so a fleet without a spare one still aborts. Merging all gateways' reports was
  [another bug](gateways-cancelled-substitute.md).
- **Tests.** The simulations `keeper_unreachable_from_gateway` and `shared_keeper_unreachable`; `tests/fleet/test_unreachable_holders.py`.
