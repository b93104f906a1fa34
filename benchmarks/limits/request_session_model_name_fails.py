"""Sessions whose `model` stands for the default model fail on a busy loop, and blame the origins.

A `Client` opens 1,000 sessions while its caller computes for 20 ms per loop iteration.
With `control`, they name no model. The exit status is 1 if any fails.
See journal/bugs/catalog-lock-times-out-sessions.md.
"""

import sys

from request_load import main

if __name__ == "__main__":
    fields = "{}" if "control" in sys.argv else '{"model":"Qwen/Qwen3-8B"}'
    options = (
        "--client --concurrency 1000 --turn-count 1 --block-seconds 0.02 "
        f"--session-fields {fields} --allowed-codes"
    )
    raise SystemExit(main(options.split()))
