"""Gives an executor an assignment through its host, as the planner does."""

from tests.support.cluster import wait_until_async
from weightcast.agent.host import Host
from weightcast.versions.link import EngineNotice
from weightcast.versions.state import EngineAction, EngineAssignment
from weightcast.worker.executor import Executor


async def assign_engine(
    host: Host, executor: Executor, action: str, version: int = 0, loadable_version: int = 0
) -> None:
    assignment = EngineAssignment(EngineAction(action), version)
    host.set_engine_assignments({executor.get_state().address: assignment}, loadable_version)
    await wait_until_async(
        lambda: (
            executor.versions.get_engine_notice() == EngineNotice(0, assignment, loadable_version)
        )
    )
