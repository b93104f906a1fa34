"""Runs `weightcast` with another retention policy: `policies.py POLICY COMMAND ARGUMENTS...`.

Neither alternative has a planner, so neither reloads a version that every host has evicted.

- `planned`: the production policy, unchanged.
- `abort-oldest`: when a committed version needs a slot, evict the oldest pinned version.
- `least-pinned`: after each activation, hand off the version with the fewest local pins over the
  usual window, to whichever hosts still hold it.
"""

import runpy
import sys

POLICIES = ("planned", "abort-oldest", "least-pinned")


def disable_planner() -> None:
    from weightcast.fleet.planner import PlanningResult, RetentionPlanner

    def update_plans(self, awaited_versions, **options):
        return PlanningResult([], frozenset(awaited_versions))

    RetentionPlanner.update_plans = update_plans


def replace_eviction_order(policy: str) -> None:
    from weightcast.fleet import eviction

    def rank_eviction_candidates(state, plan, is_urgent=False):
        residents = [r for r in state.versions if r.version < state.current_version]
        if policy == "abort-oldest":
            cost = eviction.EvictionCost.ABORT
            residents.sort(key=lambda r: (r.pin_count > 0, r.version))
        else:
            cost = eviction.EvictionCost.HANDOFF
            residents.sort(key=lambda r: (not r.is_evicting, r.pin_count))
        return [(cost if r.pin_count else eviction.EvictionCost.NONE, r) for r in residents]

    eviction.rank_eviction_candidates = rank_eviction_candidates


if __name__ == "__main__":
    selected_policy = sys.argv.pop(1)
    if selected_policy != "planned" and sys.argv[1] == "origin":
        disable_planner()
    if selected_policy != "planned" and sys.argv[1] == "agent":
        replace_eviction_order(selected_policy)
    runpy.run_module("weightcast", run_name="__main__", alter_sys=True)
