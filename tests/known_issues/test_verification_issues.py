"""Open bugs of verification. Each test asserts the correct behavior."""

import pytest

from tests.archive.conftest import start_archive  # noqa: F401
from tests.archive.test_origin_archive import create_record
from tests.support.cluster import wait_until
from weightcast.config import MIB


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the archive is bounded")
def test_output_of_any_published_version_can_be_audited(start_archive, tmp_path):  # noqa: F811
    archive = start_archive(limit_bytes=15 * MIB, max_pin_seconds=0.2)
    for version in range(1, 9):
        archive.publish_dense()
        wait_until(
            lambda version=version: all(
                archive.read_state(origin).first_protected_version >= version - 3
                for origin in archive.origins
            )
        )
    wait_until(lambda: all(archive.read_state(o).first_kept_version > 1 for o in archive.origins))
    (path := tmp_path / "records.jsonl").write_text(create_record(1, [1]))
    if (result := archive.cluster.run_command("audit", path)).returncode == 3:
        pytest.fail(result.stderr)
