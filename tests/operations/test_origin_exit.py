"""A stopped origin exits although a storage call still blocks a thread of its event loop."""

import subprocess
import sys

PROGRAM = """
import asyncio, sys, threading
from weightcast.cli.main import main
from weightcast.origin import process

async def serve_origin(*arguments):
    asyncio.get_running_loop().run_in_executor(None, threading.Event().wait)

process.serve_origin = serve_origin
main()
"""


def test_origin_does_not_wait_for_its_default_executor(tmp_path, monkeypatch):
    for name in ("FLEET_TOKEN", "PUBLISH_TOKEN"):
        monkeypatch.setenv(f"WEIGHTCAST_{name}", f"{name}-0123456789abcdef")
    options = "--origins=127.0.0.1:1", "--listen=127.0.0.1:1", f"--data-directory={tmp_path}"
    subprocess.run([sys.executable, "-c", PROGRAM, "origin", *options], check=True, timeout=60)
