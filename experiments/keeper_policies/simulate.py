"""Compares the production allocator with two other policies in a model of the fleet.

    python -m experiments.keeper_policies.simulate [SCENARIO ...] [--set CONSTANT=VALUE ...]

The model has no network and no faults, so its figures only rank the policies and settings.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from experiments.keeper_policies import packing_policy
from experiments.keeper_policies.permit_policy import PermitPolicy
from tests.support.throughput_model import AllocatorPolicy, Scenario, simulate_fleet
from weightcast.fleet import holders, pacing

POLICIES = {
    "allocator": AllocatorPolicy,
    "permits": PermitPolicy,
    "packing": packing_policy.PackingPolicy,
}
SCENARIOS = {
    "load-0.1": Scenario(load_seconds=(0.1,)),
    "load-1.8": Scenario(),
    "load-10": Scenario(load_seconds=(10.0,)),
    "mixed": Scenario(load_seconds=(0.1, 1.8, 0.5, 10.0, 1.0)),
    "workers-16": Scenario(worker_count=16),
    "requests-64": Scenario(requests_per_worker=64),
    "uncapped": Scenario(capacity_ratio=200.0),
}


def run_scenario(scenario: Scenario, policy_name: str, constants: list[str]):
    for name, _, value in (constant.partition("=") for constant in constants):
        module, *_ = [
            module for module in (holders, pacing, packing_policy) if name in module.__dict__
        ]
        setattr(module, name, float(value))
    return simulate_fleet(scenario, POLICIES[policy_name]())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", help=", ".join(SCENARIOS))
    parser.add_argument(
        "--set",
        nargs="+",
        default=[],
        help="Constants of pacing.py, holders.py or packing_policy.py.",
    )
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=POLICIES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[11, 12, 13])
    parser.add_argument("--core-count", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.core_count) as pool:
        futures = {
            (name, policy): [
                pool.submit(run_scenario, SCENARIOS[name]._replace(seed=seed), policy, options.set)
                for seed in options.seeds
            ]
            for name, policy in product(options.scenarios or SCENARIOS, options.policies)
        }
        for (name, policy), items in futures.items():
            results = [future.result() for future in items]
            ranges = (
                f"{field}={min(values):.3g}..{max(values):.3g}"
                for field, values in zip(
                    results[0]._fields, zip(*results, strict=True), strict=True
                )
            )
            print(f"{name:12}{policy:10}", *ranges, flush=True)


if __name__ == "__main__":
    main()
