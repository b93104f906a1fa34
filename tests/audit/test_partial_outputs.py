"""Parts of an output whose text lags behind its tokens, as that of a real tokenizer does."""

import json
from functools import partial

import torch

from tests.support.tiny_model import write_tiny_model
from weightcast.api.requests import parse_completion_request
from weightcast.audit.comparison import find_difference
from weightcast.audit.records import parse_record
from weightcast.engines.registry import open_recomputer
from weightcast.engines.transformers.engine import get_engine_parameters

REQUEST = {"prompt": "a", "seed": 1, "max_tokens": 12, "min_tokens": 6, "logprobs": 0}
REQUEST |= {"ignore_eos": True, "stream": True}


def test_text_of_every_prefix_and_suffix_is_compared_exactly(tmp_path, request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(1)
    parameters = get_engine_parameters()
    recompute_output = open_recomputer(parameters, write_tiny_model(tmp_path, seed=0))
    output = recompute_output(parse_completion_request(REQUEST).create_generation_request())
    assert "" in output.token_texts[:-1]  # An incomplete character was held back.

    def compare_part(start, end, extra_text):
        choice = {
            "token_ids": output.token_ids[start:end],
            "text": "".join(output.token_texts[start:end]) + extra_text,
            "logprobs": {"token_logprobs": output.logprobs[start:end]},
            "finish_reason": None if end else output.finish_reason,
        }
        response = {"weight_version": 1, "engine_parameters": parameters, "choices": [choice]}
        record = {"request": REQUEST, "response": response | {"first_token_index": start}}
        (claim,) = parse_record(json.dumps(record), 1)
        return find_difference(claim, recompute_output(claim.request), 0)

    for index in range(1, REQUEST["max_tokens"]):
        for start, end in ((0, index), (index, None)):
            assert compare_part(start, end, "") is None
            assert "text" in compare_part(start, end, "\ufffd")
