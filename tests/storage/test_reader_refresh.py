"""A reader of an archive URL follows a full copy that is written after its listing."""

import contextlib
import shutil
import tarfile

import numpy as np
import pytest
import safetensors.numpy

from tests.storage.test_stored_format import FIXTURE_PATH, create_weights
from weightcast.archive.access import open_archive
from weightcast.audit.version_directory import VersionDirectory
from weightcast.config import ClusterConfig
from weightcast.errors import VersionUnavailableError


@pytest.mark.parametrize("first_version", [1, 32, 34])
@pytest.mark.parametrize("last_removed_version", [32, 33])
async def test_version_stays_readable_after_a_full_copy_replaces_its_chain(
    tmp_path, first_version, last_removed_version
):
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(storage := tmp_path / "storage", filter="data")
    (copy_path,) = storage.glob("*/indexes/*.full")  # Of version 33.
    hidden_path = copy_path.rename(tmp_path / "index")

    async with open_archive(ClusterConfig(()), storage.as_uri()) as (log, reader):
        with contextlib.closing(VersionDirectory(tmp_path)) as directory:
            await directory.load_version(reader, await log.read_entry(first_version))
            hidden_path.rename(copy_path)
            for path in sorted(storage.glob("*/indexes/*.upload"))[:last_removed_version]:
                shutil.rmtree(path.parent.with_name("segments") / path.name)
                path.unlink()

            for version in (34, 33):
                files = await directory.load_version(reader, await log.read_entry(version))
                actual = safetensors.numpy.load_file(files / "model.safetensors")
                np.testing.assert_equal(actual, create_weights(version))
            with pytest.raises(VersionUnavailableError, match="no longer archived"):
                await directory.load_version(reader, await log.read_entry(31))
