from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any

import pytest

import weightcast
from tests.support.archive import Archive


@pytest.fixture
def start_archive(start_cluster, tmp_path) -> Iterator[Any]:
    with ExitStack() as stack:

        def start(limit_bytes: int | None = None, max_pin_seconds: float = 900, **spec) -> Archive:
            cluster = start_cluster(
                **{"agent_count": 0, "gateway_count": 0, **spec},
                origin_arguments=["--archive-limit-bytes", str(limit_bytes)] if limit_bytes else [],
                init_arguments=["--max-pin-seconds", str(max_pin_seconds), "--lease-seconds", "2"],
            )
            return Archive(cluster, stack.enter_context(weightcast.Publisher()), tmp_path)

        yield start
