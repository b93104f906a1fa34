"""The timeouts and bounds of routing. A module of its own, so that the CLI imports it cheaply."""

from dataclasses import asdict, dataclass

from weightcast.errors import ConfigurationError

MAX_PROCESS_COUNT = 8  # Of one gateway. Each has its own links to workers.
MAX_SPARE_LINK_COUNT = (
    2048  # A process keeps this many links to workers whether or not it uses them.
)
MIN_WORKER_TIMEOUT_SECONDS = 2  # A ping must fit in it.
MAX_RETRY_DELAY_SECONDS = 0.5  # A request that waits for a worker polls within this time.


@dataclass(frozen=True)
class RoutingLimits:
    max_concurrent_requests: int = 100_000
    # A worker with requests that is silent for this long is treated as lost. If its whole host
    # is silent, half of it applies, but at least MIN_WORKER_TIMEOUT_SECONDS.
    worker_timeout_seconds: float = 4.0
    # How long a new request waits while no worker admits it.
    admission_timeout_seconds: float = 1.0
    # How long in-flight work waits for a holder of its version, such as a reload from the archive.
    resume_timeout_seconds: float = 120.0
    zone: str = ""  # Requests prefer the workers of agents with this `--zone`. Empty prefers none.

    def __post_init__(self) -> None:
        for name, value in asdict(self).items():
            minimum = MIN_WORKER_TIMEOUT_SECONDS if name == "worker_timeout_seconds" else 0
            if name != "zone" and not value >= minimum:
                raise ConfigurationError(f"{name}={value} is below the minimum of {minimum}")
