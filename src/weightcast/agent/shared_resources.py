"""What the models of one agent share: CPU pacing, the allocating threads, and memory."""

from collections.abc import Callable

from weightcast.agent.adapter_cache import AdapterCache
from weightcast.broadcast.pacer import Pacer
from weightcast.errors import InsufficientSpaceError, LimitExceededError
from weightcast.system.parallel import get_thread_count
from weightcast.system.tasks import lower_thread_priority
from weightcast.system.threads import ThreadPool


class SharedResources:
    """A model reserves its peak memory, so no later model can take a slot that it will need.

    Adapters get only what the models leave, and give it back before a slot is allocated.
    """

    def __init__(self, memory_limit_bytes: int | None = None) -> None:
        self.pacer = Pacer()
        # Niceness would delay a download, which waits for the locks of a step in progress.
        self.allocators = ThreadPool(
            get_thread_count(), "allocator", lambda: lower_thread_priority(0)
        )
        # By model: returns the bytes that its slots have yet to allocate.
        self.pending_byte_counters: dict[str, Callable[[], int]] = {}
        self.reserved_bytes: dict[str, int] = {}  # By model.
        self.adapter_caches: dict[str, AdapterCache] = {}  # By base model.
        self._memory_limit_bytes = memory_limit_bytes

    @property
    def adapter_bytes(self) -> int:
        return sum(cache.size_bytes for cache in self.adapter_caches.values())

    def count_missing_bytes(self, added_bytes: int = 0) -> int:
        """Return by how much the reservations, the adapters and `added_bytes` exceed the limit."""
        if self._memory_limit_bytes is None:
            return 0
        used_bytes = sum(self.reserved_bytes.copy().values()) + self.adapter_bytes
        return max(0, used_bytes + added_bytes - self._memory_limit_bytes)

    def check_adapter_memory(self, size_bytes: int) -> None:
        """Raise LimitExceededError if no eviction can free enough memory."""
        if missing_bytes := self.count_missing_bytes(size_bytes):
            can_fit = missing_bytes <= self.adapter_bytes
            raise (InsufficientSpaceError if can_fit else LimitExceededError)(
                f"its {size_bytes=} exceeds the agent's --memory-limit-bytes "
                f"{self._memory_limit_bytes} by {missing_bytes}, beside the models' reservations "
                f"and {self.adapter_bytes} bytes of other adapters"
            )

    async def evict_adapters(self, byte_count: int) -> None:
        """Free that much, as far as no request pins it."""
        max_bytes = self.adapter_bytes - byte_count
        for cache in self.adapter_caches.values():
            while byte_count and self.adapter_bytes > max_bytes and await cache.evict_copy():
                pass

    def count_models(self) -> int:
        return len(self.pending_byte_counters)

    def count_other_pending_bytes(self, model: str) -> int:
        return sum(count() for name, count in self.pending_byte_counters.items() if name != model)

    def reserve_memory(self, model: str, required_bytes: int, description: str) -> None:
        """Replace the reservation of `model`, or keep it and raise InsufficientSpaceError."""
        other_bytes = sum(
            size for name, size in self.reserved_bytes.copy().items() if name != model
        )
        limit_bytes = self._memory_limit_bytes
        if limit_bytes is not None and other_bytes + required_bytes > limit_bytes:
            raise InsufficientSpaceError(
                f"model {model!r} exceeds the agent's --memory-limit-bytes {limit_bytes}: it needs "
                f"{required_bytes} bytes for {description}, and other models have {other_bytes}"
            )
        self.reserved_bytes[model] = required_bytes
