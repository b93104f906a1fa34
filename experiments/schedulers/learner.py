"""Publishes under load, and appends its results to files in the working directory.

usage: learner.py LAST_VERSION GATEWAY_URL...
On SIGUSR1 or SIGTERM it publishes once more, with the signal in the metadata, and exits.
"""

import json
import os
import random
import signal
import ssl
import sys
import threading
import time
import urllib.request

import numpy as np

import weightcast

CLIENT_COUNT = 8
PUBLISH_INTERVAL_SECONDS = 3  # Two hosts can keep the old versions of a request that takes 6 s.
gateway_urls = sys.argv[2:] or [os.environ["WEIGHTCAST_GATEWAY_URL"]]
tls_context = ssl.create_default_context(cafile=os.environ["WEIGHTCAST_TLS_CA_FILE"])
headers = {"Authorization": f"Bearer {os.environ['WEIGHTCAST_API_KEY']}"}
metadata = {"host": os.uname().nodename}


def append_record(file_name, record):
    with open(file_name, "ab", buffering=0) as file:
        file.write(f"{json.dumps(record)}\n".encode())


def generate_outputs():
    """Like a load balancer, it skips a gateway that is closed or refuses, and retries no more."""
    while True:
        body = {"prompt": "hello", "max_tokens": random.choice([10, 10, 50, 300])}
        for url in random.sample(gateway_urls, len(gateway_urls)):
            content = json.dumps(body).encode()
            request = urllib.request.Request(f"{url}/v1/completions", content, headers)
            try:
                with urllib.request.urlopen(request, timeout=60, context=tls_context) as response:
                    append_record(
                        "outputs.jsonl", {"request": body, "response": json.load(response)}
                    )
                break
            except OSError as error:
                is_closed = type(error) is urllib.error.URLError  # The request was not sent.
                if not (is_closed or getattr(error, "code", 0) == 503):
                    append_record("errors.jsonl", f"{error!r} {getattr(error, 'read', str)()}")
                    break
        else:
            append_record("errors.jsonl", "every gateway refused")
            time.sleep(0.5)


for number in (signal.SIGUSR1, signal.SIGTERM):
    signal.signal(number, lambda number, _: metadata.update(signal=signal.Signals(number).name))
with weightcast.Publisher() as publisher:
    clients = [threading.Thread(target=generate_outputs, daemon=True) for _ in range(CLIENT_COUNT)]
    while True:
        start_time = time.monotonic()
        published = publisher.publish({"weight": np.random.random(1 << 17)}, metadata)
        seconds = time.monotonic() - start_time
        append_record("publishes.jsonl", vars(published) | {"seconds": seconds})
        if "signal" in published.metadata or published.version >= int(sys.argv[1]):
            break
        if clients:
            publisher.wait_for_fleet(published.version)
        time.sleep(PUBLISH_INTERVAL_SECONDS)
        while clients:
            clients.pop().start()
