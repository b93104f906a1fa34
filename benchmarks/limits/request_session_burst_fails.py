"""A burst of sessions within a `Client`'s limits fails with `not_ready`, and blames idle origins.

One `Client` starts 50,000 trajectories at once. Each opens a session and generates 4 tokens.
With `control`, 500 run at a time for 40 s. The exit status is 1 if any fails.
See journal/bugs/session-burst-blames-origins.md.
"""

import sys

from request_load import main

if __name__ == "__main__":
    load = "500 --duration-seconds 40" if "control" in sys.argv else "50000"
    options = (
        f"--client --tls --concurrency {load} --turn-count 1 --interval-seconds 10 "
        "--worker=--max-concurrent-requests=40000 --allowed-codes"
    )
    raise SystemExit(main(options.split()))
