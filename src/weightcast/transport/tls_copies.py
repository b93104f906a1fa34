"""Passes TLS files to a child process, which may start at any time, also during their renewal."""

import os
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import asdict, replace
from pathlib import Path

from weightcast.config import ClusterConfig, TlsConfig
from weightcast.system.memory_files import create_anonymous_file


@contextmanager
def copy_tls_files(tls: TlsConfig | None) -> Iterator[dict[str, int]]:
    """Yield a descriptor for each field of TlsConfig that names a file."""
    with ExitStack() as copies:
        descriptors = {}
        for name, path in asdict(tls or TlsConfig()).items():
            if path and os.path.isfile(path):  # A pipe can be read only once.
                with suppress(OSError):  # TlsConfig reports an unreadable file.
                    copy = copies.enter_context(open(create_anonymous_file("weightcast-tls"), "wb"))
                    copy.write(Path(path).read_bytes())
                    copy.flush()
                    descriptors[name] = copy.fileno()
        yield descriptors


def select_tls_copies(config: ClusterConfig, descriptors: Mapping[str, int]) -> ClusterConfig:
    """Call it in the child, which has inherited the `descriptors` of `copy_tls_files`."""
    paths = {name: f"/proc/self/fd/{descriptor}" for name, descriptor in descriptors.items()}
    return replace(config, tls=config.tls and replace(config.tls, **paths))
