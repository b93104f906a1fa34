"""The messages between a worker and the plugin in each rank of its vLLM server.

vLLM's weight-transfer routes return no result, and an exception in one rank leaves the other
ranks' replies unread. Each rank therefore writes its result to a file beside the server's socket.
"""

from dataclasses import dataclass
from pathlib import Path

import msgspec

PLUGIN_NAME = "weightcast"
MINIMUM_VLLM_RELEASE = (0, 32, 0)
PLUGIN_ARGUMENTS = ("--load-format", PLUGIN_NAME, "--weight-transfer-config.backend", PLUGIN_NAME)


@dataclass
class PluginRequest:
    """As `update_info` it loads `directory`. As `init_info` it changes no parameter."""

    report_prefix: str
    directory: str | None = None  # None: report only on the model.
    base_directory: str | None = None  # The version that the engine is expected to have.
    # Consecutive requests with one ID share their checksums and patches, so the worker must hold
    # a pin on `directory` throughout. The first one's `base_directory` applies.
    preparation_id: str = ""
    compares_values: bool = True  # False: return while those are still being computed.


class RankReport(msgspec.Struct):
    rank: int
    error: str = ""
    has_open_update: bool = False  # vLLM raises an exception if another is started.
    parameter_names: list[str] = []
    incomplete_names: list[str] = []  # Parameters that the loader did not fill.
    unverified_names: list[str] = []  # Parameters that are no plain copy of published bytes.
    unadapted_names: list[str] = []  # Tensors that no LoRA layer covers completely.
    different_names: list[str] = []  # Parameters whose values differ from the version's.
    missing_names: list[str] = []  # Tensors that the version lacks, or has in another shape.
    unused_names: list[str] = []  # Tensors of the version that this rank does not read.
    verified_bytes: int = 0
    written_bytes: int = 0  # Sent to the device: values, and the indexes of patches.


def write_report(report_prefix: str, report: RankReport) -> None:
    path = Path(f"{report_prefix}.{report.rank}.partial")
    path.write_bytes(msgspec.json.encode(report))
    path.rename(path.with_suffix(".json"))
