"""The growth detection of the soak benchmark."""

import json

import pytest

from benchmarks.resource_usage import summarize_samples


@pytest.mark.parametrize(
    ("name", "metric", "values", "is_growth"),
    [
        ("agent3", "private_mib", [36.4, 40.3, 43.1, 46.7, 50.4], True),
        ("agent3", "private_mib", [20.0, 37.1, 37.2, 37.7, 37.5], False),
        ("agent3-worker0", "thread_count", [3, 3, 3, 5, 7], True),
        ("origin2", "shared_mib", [12, 12, 12, 12, 16], True),
        ("origin2", "directory_mib", [10, 40, 70, 100, 130], False),
        ("origin2", "directory_mib", [10, 130, 200, 130, 130], True),
    ],
)
def test_growth_is_reported_after_the_warm_up(tmp_path, name, metric, values, is_growth):
    path = tmp_path / "samples.jsonl"
    path.write_text("\n".join(json.dumps({"processes": {name: {metric: v}}}) for v in values))

    _, messages = summarize_samples(path, archive_limit_mib=128)

    assert len(messages) == is_growth


@pytest.mark.parametrize(("leaked_mib", "is_growth"), [(0, False), (4, True)])
def test_freed_buffers_that_await_a_trim_are_not_growth(tmp_path, leaked_mib, is_growth):
    values = 4 * ([37] * 6 + [42] * 4) + [37 + leaked_mib] * 4 + [42 + leaked_mib] * 6
    samples = [{"processes": {"origin0": {"private_mib": value}}} for value in values]
    (path := tmp_path / "samples.jsonl").write_text("\n".join(map(json.dumps, samples)))

    _, messages = summarize_samples(path, archive_limit_mib=128)

    assert len(messages) == is_growth


@pytest.mark.parametrize("name", ["origin0", "agent0", "publisher"])
def test_growth_is_reported_although_one_sample_is_low(tmp_path, name):
    samples = [{"processes": {name: {"private_mib": value}}} for value in [37] * 41 + [42] * 9]
    (path := tmp_path / "samples.jsonl").write_text("\n".join(map(json.dumps, samples)))

    _, messages = summarize_samples(path, archive_limit_mib=128)

    assert len(messages) == 1


@pytest.mark.parametrize(("last_mib", "is_growth"), [(128, False), (160, True)])
def test_encoder_may_map_no_more_than_its_publisher(tmp_path, last_mib, is_growth):
    path = tmp_path / "samples.jsonl"
    samples = [
        {"processes": {"publisher": {"shared_mib": 128}, "encoder1": {"shared_mib": shared_mib}}}
        for shared_mib in (16, 32, 48, 64, last_mib)
    ]
    path.write_text("\n".join(map(json.dumps, samples)))

    _, messages = summarize_samples(path, archive_limit_mib=128)

    assert len(messages) == is_growth
