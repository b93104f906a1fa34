"""Healthy workers close the links of a busy `Client` after 60 s, and all of its requests restart.

30 streams run for 70 s while their caller computes for 0.3 s per loop iteration. With `control`,
it computes for 0.05 s. The exit status is 1 if a worker has closed a link for its silence.
See journal/bugs/busy-loop-stretches-link-timers.md.
"""

import sys

from request_load import measure_load, parse_arguments

if __name__ == "__main__":
    options = (
        "--client --stream --concurrency 30 --median-tokens 70 --worker=--step-interval-seconds=1 "
        "--interval-seconds 20 --publish-interval-seconds 1000 --timeout-seconds 150 "
        f"--block-seconds {0.05 if 'control' in sys.argv else 0.3}"
    )
    load = measure_load(parse_arguments(options.split()))
    print(f"{load.silent_link_count=}")
    raise SystemExit(1 if load.silent_link_count or load.wrong_count else 0)
