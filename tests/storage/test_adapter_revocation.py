"""Hosts enforce an adapter's revocation through its base's log, in every later cluster too."""

import asyncio

import weightcast
from tests.support.adapters import AdapterRun
from weightcast.format.version_key import VersionReference, derive_revocation_key
from weightcast.log.client import LogClient
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


async def read_revoked_versions(config) -> set[int]:
    async with OriginConnections(config, Role.FLEET) as origins:
        return await LogClient(origins).read_revoked_versions(timeout_seconds=120)


def test_new_cluster_tells_its_hosts_of_a_revoked_adapter(start_cluster, tmp_path):
    options = {"origin_count": 1, "agent_count": 0, "gateway_count": 0}
    options["archive_url"] = (tmp_path / "archive").as_uri()
    old = start_cluster(**options)
    run = AdapterRun(tmp_path)
    run.publish_base()
    revoked, _ = run.publish_adapter("math"), run.publish_adapter("math")
    weightcast.revoke_version(1, model="math")
    old.origins[0].kill()

    new = start_cluster(**options, init_arguments=["--previous-cluster-stopped"])

    key = derive_revocation_key(VersionReference("math", 1, revoked.digest))
    assert asyncio.run(read_revoked_versions(new.config)) == {key}
    result = new.run_command("fetch", "1", tmp_path / "base", "--archive-url", new.spec.archive_url)
    assert result.returncode == 0, result.stderr
