"""LoRA adapters as PEFT saves them, and the merged models that they must equal."""

import asyncio
import copy
import json
import math
import re
from itertools import starmap

import torch
from safetensors.torch import save_file

import weightcast
from weightcast.audit.auditor import audit_file

ALL_LINEAR = r".*_proj"
# Each has a feature that one of the servers ignores or ends on, unless the worker rewrites it.
VARIANTS = [
    (ALL_LINEAR, {}),
    (r".*1.*(v|up)_proj", {"use_rslora": True, "lora_alpha": 4}),
    (
        r".*(q|o|down)_proj",
        {"rank_pattern": {"q_proj": 2}, "alpha_pattern": {r"layers\.1\.mlp\.down_proj": 16}},
    ),
]


def write_adapter(directory, model, seed: int, pattern: str = ALL_LINEAR, **settings):
    """Write factors for the layers that match `pattern`, and return the merged model."""
    settings = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": pattern} | settings
    merged, tensors = copy.deepcopy(model).float(), {}
    generator = torch.Generator().manual_seed(seed)

    def find_setting(name: str, patterns_name: str, path: str) -> float:
        items = settings.get(patterns_name, {}).items()
        return next((value for key, value in items if re.search(f"{key}$", path)), settings[name])

    for path, module in merged.named_modules():
        if re.fullmatch(pattern, path):
            rank = find_setting("r", "rank_pattern", path)
            is_embedding = isinstance(module, torch.nn.Embedding)
            output_size, input_size = (module.weight.T if is_embedding else module.weight).shape
            first = torch.randn(rank, input_size, generator=generator) / 10
            second = torch.randn(output_size, rank, generator=generator) / 10
            divisor = math.sqrt(rank) if settings.get("use_rslora") else rank
            scale = find_setting("lora_alpha", "alpha_pattern", path) / divisor
            change = scale * (first.T @ second.T if is_embedding else second @ first)
            module.weight = torch.nn.Parameter(module.weight + change, requires_grad=False)
            suffix = "lora_embedding_{}" if is_embedding else "lora_{}.weight"
            tensors[f"base_model.model.{path}.{suffix.format('A')}"] = first
            tensors[f"base_model.model.{path}.{suffix.format('B')}"] = second
    directory.mkdir(exist_ok=True)
    save_file(tensors, directory / "adapter_model.safetensors")
    (directory / "adapter_config.json").write_text(json.dumps(settings))
    return merged


@torch.no_grad()
def compute_logprobs(model, token_ids: list[int]) -> torch.Tensor:
    """Return those of each token but the first."""
    logprobs = model(torch.tensor([token_ids])).logits[0].float().log_softmax(-1)
    return logprobs[range(len(token_ids) - 1), token_ids[1:]]


def rename_version(record, other):
    """Return the output of `record` with every name of the weights that `other` has."""
    request, response = dict(record["request"]), dict(record["response"])
    for name in ("base_weight_model", "base_weight_version", "base_weight_digest"):
        response.pop(name, None)
    response |= {n: v for n, v in other["response"].items() if "weight_" in n or "fingerprint" in n}
    request = {name: value for name, value in request.items() if "weight_version" not in name}
    return {"request": request | {"model": response["weight_model"]}, "response": response}


async def check_server_adapters(fleet, learner, tmp_path) -> None:
    """The worker holds two adapters. Three and the bare base take turns, on two base versions."""
    prompt, records = list(range(1, 25)), {}
    request = {"prompt": prompt, "max_tokens": 12, "logprobs": 0, "prompt_logprobs": 0}

    async def check_output(name: str, model) -> None:
        body = request | {"model": name, "ignore_eos": True}
        status, response = await fleet.api.complete(**body)
        assert status == 200, response
        (choice,) = response["choices"]
        pairs = zip(choice["prompt_logprobs"][1:], prompt[1:], strict=True)
        logprobs = [position[str(token_id)]["logprob"] for position, token_id in pairs]
        logprobs += choice["logprobs"]["token_logprobs"]
        errors = torch.tensor(logprobs) - compute_logprobs(model, prompt + choice["token_ids"])
        assert errors.abs().max() < 0.05, name  # Another adapter gives a mean above 0.2.
        records[name, response["weight_version"]] = {"request": body, "response": response}

    async def publish_adapter(name: str, seed: int, pattern: str, **settings):
        merged = write_adapter(tmp_path / name, learner.model, seed, pattern, **settings)
        with weightcast.Publisher(model=name) as publisher:
            await asyncio.to_thread(publisher.publish, tmp_path / name, base=("default", version))
        return merged

    for version in (1, 2):
        await fleet.serve_directory(learner.save_step(0.02))
        models = {"default": learner.model}
        for index, (pattern, settings) in enumerate(VARIANTS):
            models[f"adapter{index}"] = await publish_adapter(
                f"adapter{index}", index, pattern, **settings
            )
        request["min_weight_version"] = version
        await asyncio.gather(*starmap(check_output, [*models.items()] * 2))
    await publish_adapter("large", 0, ALL_LINEAR, r=64)
    status, response = await fleet.api.complete(model="large", prompt=prompt, max_tokens=1)
    assert status == 400 and re.search("model='large'.*rank", response["error"]["message"]), (
        response
    )
    await asyncio.gather(*starmap(check_output, models.items()))
    (server,) = fleet.servers
    server.terminate()
    server.start()
    await fleet.wait_for_version(2)
    await asyncio.gather(*starmap(check_output, models.items()))

    # The second pair has the same factors on another base.
    pairs = [(("adapter0", 2), ("adapter2", 2)), (("adapter1", 2), ("adapter1", 1))]
    swapped = [rename_version(records[key], records[other]) for key, other in pairs]
    (path := tmp_path / "records.jsonl").write_text(
        "\n".join(map(json.dumps, [*records.values(), *swapped]))
    )
    report = await audit_file(path, process_count=1, external_logprob_tolerance=0.02)
    assert (report.within_tolerance_count, report.mismatched_count) == (8, 2), report
    assert all("logprobs" in finding.message for finding in report.findings), report
