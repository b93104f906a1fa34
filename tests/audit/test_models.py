"""The audit of a file with several models and adapters, on the stand-in engine."""

import asyncio
import json
from pathlib import Path

import numpy as np
import pytest

import weightcast
from tests.support.cluster import wait_until_async
from tests.support.lora import rename_version
from weightcast.archive.objects.bucket import ROOT_PREFIX
from weightcast.audit.auditor import audit_file
from weightcast.config import load_config


def publish_version(cluster, model: str, seed: int, directory: Path, **options) -> None:
    generator = np.random.default_rng(seed)
    shapes = {"layer.weight": (32, 32)}
    if options:
        shapes = {"layer.lora_A.weight": (8, 32), "layer.lora_B.weight": (32, 8)}
        (directory / "adapter_config.json").write_text('{"peft_type": "LORA"}')
        options["extra_files"] = directory
    tensors = {name: generator.random(shape, np.float32) for name, shape in shapes.items()}
    with weightcast.Publisher(model=model) as publisher:
        publisher.publish(tensors, **options)


@pytest.fixture
async def recorded(start_cluster, tmp_path):
    """`math` has equal files in both of its versions, on two versions of `policy`."""
    cluster = start_cluster(
        origin_count=1,
        agent_count=1,
        gateway_count=0,
        models=["default", "policy"],
        archive_url=f"file://{tmp_path}/archive",
    )
    (directory := tmp_path / "files").mkdir()
    records = {}
    async with weightcast.Client() as client:
        for model, version, seed, options in (
            ("default", 1, 1, {}),
            ("policy", 1, 2, {}),
            ("math", 1, 3, {"base": ("policy", 1)}),
            ("code", 1, 4, {"base": ("policy", 1)}),
            ("policy", 2, 5, {}),
            ("math", 2, 3, {"base": ("policy", 2)}),
        ):
            await asyncio.to_thread(publish_version, cluster, model, seed, directory, **options)
            if not options:
                await asyncio.to_thread(cluster.wait_until_serving, model=model)
            completion = await client.generate("hello", seed=0, model=model, weight_version=version)
            records[model, version] = completion.audit_record
    return cluster, records


async def audit_records(tmp_path, records, *arguments, **options):
    (path := tmp_path / "records.jsonl").write_text("\n".join(map(json.dumps, records)))
    return await audit_file(path, *arguments, **options)


def edit_response(record, **fields):
    response = {name: value for name, value in (record["response"] | fields).items() if value}
    return record | {"response": response}


async def test_each_record_is_checked_against_its_own_model_and_base(recorded, tmp_path):
    cluster, records = recorded
    released = edit_response(records["default", 1], weight_model=None, system_fingerprint=None)
    math = records["math", 1]
    cases = [
        (rename_version(records["default", 1], records["policy", 1]), "token_index=0"),
        (rename_version(math, records["code", 1]), "token_index=0"),
        (rename_version(math, records["math", 2]), "token_index=0"),
        (rename_version(math, records["policy", 1]), "token_index=0"),
        (rename_version(records["policy", 1], math), "token_index=0"),
        (edit_response(math, base_weight_version=2), "base_weight_version=2, expected 1"),
        (edit_response(records["policy", 1], base_weight_model="default"), "expected None"),
        (math | {"request": math["request"] | {"model": "code"}}, "request has model='code'"),
        (rename_version(math, edit_response(math, weight_model="other")), "never published"),
    ]
    lines = [*(record for record, _ in cases), *records.values(), released]

    async def check_audit(*arguments, **options) -> bool:
        report = await audit_records(tmp_path, lines, *arguments, **options)
        if report.verified_count < len(records) + 1 and options:
            return False  # The bucket gets each version after its publish.
        assert (report.verified_count, report.mismatched_count) == (len(records) + 1, len(cases))
        assert report.version_count == len(records)
        for finding, (_, cause) in zip(report.findings, cases, strict=True):
            assert cause in finding.message, finding
        return True

    await check_audit()
    await wait_until_async(
        lambda: check_audit(load_config(origins=()), archive_url=cluster.spec.archive_url)
    )

    (tmp_path / "mistyped" / ROOT_PREFIX).mkdir(parents=True)  # It opens like an unused prefix.
    url = (tmp_path / "mistyped").as_uri()
    with pytest.raises(weightcast.ConfigurationError, match="there is no archive at"):
        await audit_records(tmp_path, [math], load_config(origins=()), archive_url=url)

    assert cluster.run_command("revoke", "1", "--model=policy").returncode == 0
    report = await audit_records(tmp_path, records.values())
    assert {(item.model, item.version) for item in report.findings} == {
        ("policy", 1),
        ("math", 1),
        ("code", 1),
    }
    assert (report.revoked_count, report.verified_count, report.exit_status) == (3, 3, 1)
