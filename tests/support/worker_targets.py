"""Gives an executor a target through its host, as the allocator does."""

from tests.support.cluster import wait_until_async
from weightcast.agent.host import Host
from weightcast.versions.state import WorkerTarget
from weightcast.worker.executor import Executor


async def set_target(
    host: Host, executor: Executor, head_version: int, *old_versions: int, **fields
) -> None:
    target = WorkerTarget(head_version, old_versions, **fields)
    host.set_worker_targets({executor.get_state().address: target})
    await wait_until_async(lambda: executor.versions.get_engine_notice().target == target)
