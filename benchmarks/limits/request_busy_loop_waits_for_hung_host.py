"""A busy `Client` leaves its requests on a hung host for many times the documented 2 s.

30 streams of 8 s run while their caller computes for 0.3 s per loop iteration, and one host of
three gets SIGSTOP. With `control`, no host does. The exit status is 1 if a stream takes over 20 s.
See journal/bugs/busy-loop-stretches-link-timers.md.
"""

import sys

from request_load import measure_load, parse_arguments

if __name__ == "__main__":
    options = (
        "--client --stream --concurrency 30 --median-tokens 8 --worker=--step-interval-seconds=1 "
        "--publish-interval-seconds 1000 --block-seconds 0.3"
    )
    fault = [] if "control" in sys.argv else ["--fault", "STOP:agent0@6"]
    load = measure_load(parse_arguments(options.split() + fault))
    is_timely = load.outcomes["ok"] == 30 and max(load.latencies_seconds) <= 20
    raise SystemExit(0 if is_timely and not load.wrong_count else 1)
