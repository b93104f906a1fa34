"""Only the owner of the default model's archive claims a named model, and it always can."""

import threading

import pytest
from msgspec.structs import replace

import weightcast
from tests.models.test_model_restore import SHORT_LEASE, run_new_cluster
from tests.models.test_named_models import publish_seed
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.claims import append_claim
from weightcast.archive.objects.log import ArchivedLog, Generation
from weightcast.config import get_model_url


def append_other_claim(url: str, cluster_id: str | None = None) -> None:
    """Append the claim of other processes, by default of the last record's cluster."""
    log = ArchivedLog(bucket := Bucket(url))
    tail = log.find_last_record()
    record = replace(
        tail,
        number=tail.number + 1,
        cluster_id=cluster_id or tail.cluster_id,
        entry=None,
        generation=Generation(tail.number + 1, "other"),
        claim=replace(log.read_record(tail.generation.number).claim, members=("other",)),
    )
    append_claim(bucket, record)


def run_before_first_write(proxy, path_part: str, action) -> threading.Event:
    """The result is set once `action` has returned."""
    has_run, lock = threading.Event(), threading.Lock()

    def handle_request(request, forward):
        if request.method == "PUT" and path_part in request.path:
            with lock:
                if not has_run.is_set():
                    action()
                    has_run.set()
        return forward()

    proxy.fault = handle_request
    return has_run


def test_cluster_that_is_superseded_while_it_creates_a_model_claims_nothing(
    start_archive, origin_proxy
):
    url = start_archive(origin_count=1).url
    has_run = run_before_first_write(
        origin_proxy, "/models/policy", lambda: append_other_claim(url, "successor")
    )
    with pytest.raises(weightcast.PublisherFencedError, match="has taken over the archive"):
        publish_seed("policy", 1)
    assert has_run.is_set()
    assert ArchivedLog(Bucket(get_model_url(url, "policy"))).find_last_record() is None


def test_successor_claims_a_model_after_its_predecessor_has_appended(start_archive, origin_proxy):
    archive = start_archive(*SHORT_LEASE, origin_count=1)
    publish_seed("policy", 1)
    archive.cluster.origins[0].terminate()
    has_run = run_before_first_write(
        origin_proxy,
        "/models/policy/weightcast-archive/log/",
        lambda: append_other_claim(get_model_url(archive.url, "policy")),
    )
    run_new_cluster(archive.cluster, f"--archive-url={archive.url}")
    assert has_run.is_set()
    assert publish_seed("policy", 2).version == 2
