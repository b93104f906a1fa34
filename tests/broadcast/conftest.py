import pytest

from tests.support.swarm import Swarm


@pytest.fixture
async def swarm():
    async with Swarm() as swarm:
        yield swarm
