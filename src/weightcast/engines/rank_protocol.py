"""The messages between the workers and the plugin in each rank of their inference server.

The server broadcasts one list of requests to its ranks, with an entry from each host's worker.
Its routes return no result from every rank, and an exception in one rank leaves the other ranks'
replies unread. So each rank writes a report on its own host, for that host's worker.
"""

import logging
from pathlib import Path
from typing import Any

import msgspec

logger = logging.getLogger(__name__)

REPORT_PATTERN = "*.json"
# Names a FIFO that each rank of a server with several nodes holds open for as long as it runs.
RANK_PIPE_VARIABLE = "WEIGHTCAST_RANK_PIPE"


class RankRequest(msgspec.Struct):
    """An update loads `directory`, and a query changes no parameter. The paths are one host's."""

    report_directory: str = ""  # It exists only on that host, and only for this request.
    directory: str | None = None  # None: report only on the model.
    # Consecutive requests with one ID share their checksums and patches, so the worker must hold
    # a pin on `directory` throughout.
    preparation_id: str = ""
    compares_values: bool = True  # False: return while those are still being computed.
    staging_timeout_seconds: float = 0.0  # For which the rank may wait for them even so.


class RankReport(msgspec.Struct):
    rank: int
    error: str = ""
    checkpoint_directory: str = ""  # From which the rank has read the model's configuration.
    has_open_update: bool = False  # The server raises an exception if another is started.
    is_staged: bool = True  # The preparation has ended, so an update would only write and verify.
    parameter_names: list[str] = []
    tensor_shapes: dict[str, tuple[int, ...]] = {}  # Of the version's tensors that it reads.
    incomplete_names: list[str] = []  # Parameters that the loader did not fill.
    unverified_names: list[str] = []  # Parameters that are no plain copy of published bytes.
    unadapted_names: list[str] = []  # Tensors that no LoRA layer covers completely.
    different_names: list[str] = []  # Parameters whose values differ from the version's.
    missing_names: list[str] = []  # Tensors that the version lacks, or has in another shape.
    unused_names: list[str] = []  # Tensors of the version that this rank does not read.
    verified_bytes: int = 0
    written_bytes: int = 0  # Sent to the device: values, and the indexes of patches.


def select_request(hosts: list[Any], node_rank: int) -> RankRequest | None:
    """Return None if the rank's host has no worker. The leader then names the missing report."""
    return msgspec.convert(hosts[node_rank], RankRequest) if node_rank < len(hosts) else None


def write_report(request: RankRequest, report: RankReport) -> None:
    """Never raises. A worker that has abandoned the request has removed its directory."""
    path = Path(request.report_directory, f"{report.rank}.partial")
    try:
        path.write_bytes(msgspec.json.encode(report))
        path.rename(path.with_suffix(".json"))
    except OSError as error:
        logger.warning("cannot write the report of rank=%d: error=%r", report.rank, str(error))
