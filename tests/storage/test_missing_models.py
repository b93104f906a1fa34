"""A listed model whose archive is missing is never taken for a new one."""

import shutil

import pytest

import weightcast
from tests.models.test_model_restore import SHORT_LEASE
from tests.models.test_named_models import ORIGINS_ONLY, publish_seed
from tests.support import s3
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.models import (
    check_model_archives,
    list_archived_models,
    register_model,
)
from weightcast.config import get_model_url

ACCESS_DENIED = s3.Response(403, b"<Error><Code>AccessDenied</Code></Error>")


def test_init_refuses_a_missing_model_until_it_is_back(start_cluster, tmp_path):
    url = (storage := tmp_path / "archive").as_uri()
    cluster = start_cluster(
        **ORIGINS_ONLY, origin_count=1, archive_url=url, init_arguments=SHORT_LEASE
    )
    publish_seed("default", 1)
    publish_seed("policy", 2)
    (origin := cluster.origins[0]).terminate()
    shutil.rmtree(origin.data_directory)
    (storage / "models").rename(tmp_path / "models")
    origin.start()
    for options in ([], ["--next-version=9"]):
        result = cluster.run_command("init", f"--archive-url={url}", *options)
        assert result.returncode == 1 and "lists model 'policy'" in result.stderr, result

    assert not (storage / "models").exists()
    (tmp_path / "models").rename(storage / "models")
    assert cluster.run_command("init", f"--archive-url={url}", *SHORT_LEASE).returncode == 0
    assert publish_seed("policy", 3).version == 2


def test_origin_does_not_register_for_a_missing_model(proxy, archive_url):
    register_model(archive_url, "policy", "first")
    Bucket(get_model_url(archive_url, "policy")).remove_objects("clusters", ["first"])
    with pytest.raises(weightcast.ConfigurationError, match="lists model 'policy'"):
        register_model(archive_url, "policy", "second")


@pytest.mark.parametrize("path_part", ["/clusters/", "/weightcast-archive/models/"])
def test_interrupted_creation_of_a_model_blocks_no_cluster(proxy, archive_url, path_part):
    def refuse_write(request, forward):
        return ACCESS_DENIED if request.method == "PUT" and path_part in request.path else forward()

    proxy.fault = refuse_write
    with pytest.raises(weightcast.ConfigurationError):
        register_model(archive_url, "policy", "first")
    proxy.fault = s3.forward_request
    check_model_archives(root := Bucket(archive_url))
    register_model(archive_url, "policy", "second")
    assert list_archived_models(root) == ["policy"]
