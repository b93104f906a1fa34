"""The parameters of the transformers engine that an exact recomputation needs."""

import json
from functools import partial

import pytest
import torch

from tests.support.tiny_model import write_tiny_model
from weightcast.audit.recomputation import Tolerances, VersionFiles, _check_claim, _Job
from weightcast.audit.records import parse_record
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.registry import open_recomputer
from weightcast.engines.transformers import engine as transformers_engine


@pytest.fixture
def model_directory(tmp_path, request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(1)
    return write_tiny_model(tmp_path, seed=0)


def test_recomputation_uses_the_thread_count_of_the_worker(model_directory, monkeypatch):
    torch.set_num_threads(2)
    parameters = transformers_engine.get_engine_parameters()
    torch.set_num_threads(1)
    thread_counts = []
    generate_steps = transformers_engine.generate_steps

    def record_thread_count(*arguments):
        thread_counts.append(torch.get_num_threads())
        return generate_steps(*arguments)

    monkeypatch.setattr(transformers_engine, "generate_steps", record_thread_count)
    open_recomputer(parameters, model_directory)(GenerationRequest("a", 2))

    assert (thread_counts, torch.get_num_threads()) == ([2], 1)


@pytest.mark.parametrize(
    ("changes", "expected_outcome"),
    [
        ({}, "mismatched"),
        ({"cpu_capability": "other"}, "invalid"),
        ({"thread_count": None}, "invalid"),
        ({"thread_count": 1 << 20}, "invalid"),
    ],
)
def test_difference_is_a_mismatch_only_with_equal_parameters(
    model_directory, changes, expected_outcome
):
    parameters = transformers_engine.get_engine_parameters() | changes
    response = {
        "weight_version": 1,
        "engine_parameters": {name: value for name, value in parameters.items() if value},
        "choices": [{"token_ids": [1, 1, 1], "finish_reason": None}],
    }
    (claim,) = parse_record(json.dumps({"request": {"prompt": "a"}, "response": response}), 1)

    job = _Job(VersionFiles(str(model_directory), ""), None, Tolerances(0, 0), [])
    finding = _check_claim(job, claim)

    assert finding.outcome == expected_outcome, finding
