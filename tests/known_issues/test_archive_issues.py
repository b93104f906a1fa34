"""Open bugs in which an archive loses a version. docs/known-issues.md lists them."""

import contextlib

import weightcast
from tests.known_issues.test_origin_issues import mark_open_bug
from tests.support.storage import StoredArchive
from weightcast.errors import VersionUnavailableError


@mark_open_bug("neither the base nor the later version leads to the versions in between")
def test_versions_between_a_damaged_base_and_a_damaged_delta_are_repaired(start_cluster, tmp_path):
    url = (tmp_path / "storage").as_uri()
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, archive_url=url)
    with weightcast.Publisher() as publisher:
        archive = StoredArchive(cluster, publisher, tmp_path)
        archive.publish_dense()
        archive.publish_sparse(3)
        archive.add_host()
        archive.wait_for_hosts(4)
    names = [min(archive.list_objects("segments", version)) for version in (1, 3)]
    archive.origins[0].terminate()
    for name in names:
        archive.damage_object(name, "missing")
    archive.restart_with_scrub_interval(0.1)
    archive.wait_until_fetchable(3, 4)

    directory = None
    with contextlib.suppress(VersionUnavailableError):
        directory = archive.fetch(2)
    assert directory is not None
