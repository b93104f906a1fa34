"""The entry point of a gateway's child process, which `Supervisor` starts."""

import os
import sys
from functools import partial

from weightcast.system.parent_process import exit_with_parent


def main() -> None:
    # The port must not outlive a killed parent, even while this process is paused or importing.
    exit_with_parent()
    parent_process_id, process_index, encoded_arguments = sys.argv[1:]
    if os.getppid() != int(parent_process_id):
        return

    import msgspec

    from weightcast.gateway.process import serve_child
    from weightcast.gateway.supervisor import ChildArguments
    from weightcast.system.runtime import run_service

    arguments = msgspec.msgpack.decode(bytes.fromhex(encoded_arguments), type=ChildArguments)
    run_service(partial(serve_child, arguments, int(process_index)))


if __name__ == "__main__":
    main()
