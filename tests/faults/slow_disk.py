"""`python -m tests.faults.slow_disk RATE ARGUMENTS` runs `weightcast ARGUMENTS` on a slow disk."""

import os
import sys
import threading
import time

from weightcast.cli.main import main


def limit_write_rate(bytes_per_second: float) -> None:
    lock, write = threading.Lock(), os.pwritev

    def write_at_rate(descriptor: int, *arguments) -> int:
        byte_count = write(descriptor, *arguments)
        if os.fstat(descriptor).st_nlink:  # A temporary file stays in the page cache.
            with lock:
                time.sleep(byte_count / bytes_per_second)
        return byte_count

    os.pwritev = write_at_rate


if __name__ == "__main__":
    limit_write_rate(float(sys.argv.pop(1)))
    main()
