"""How often the audit tells a real vLLM output's version from the next one, by learning rate.

Run it in the environment of scripts/test-vllm: python -m benchmarks.audit_sensitivity

vLLM samples outputs from a version. Each neighbor is that version after one more AdamW step. The
records are then audited under their own version, and under each neighbor's.
"""

import argparse
import asyncio
import json
import tempfile
from pathlib import Path

import torch
import transformers

from tests.support.vllm_fleet import open_vllm_fleet
from weightcast.audit.auditor import DEFAULT_EXTERNAL_LOGPROB_TOLERANCE, audit_file

MODEL_ID = "HuggingFaceTB/SmolLM2-135M-Instruct"
LEARNING_RATES = (1e-6, 1e-5, 1e-4, 3e-4, 1e-3)
TOKEN_COUNTS = (16, 128)
TOPICS = [
    "rivers",
    "chess",
    "bread",
    "volcanoes",
    "bicycles",
    "owls",
    "libraries",
    "winter",
    "music",
    "bridges",
    "tea",
    "maps",
]
WARMUP_STEP_COUNT = 6  # Gives Adam its moments, and moves the weights off the bfloat16 grid.
GROUP_SIZE = 4


def save_version(model, directory: Path) -> dict[str, torch.Tensor]:
    tensors = {name: value.detach().bfloat16() for name, value in model.named_parameters()}
    model.save_pretrained(directory, state_dict=dict(tensors))
    return tensors


async def sample_group(api, topic: str, max_tokens: int) -> dict:
    request = {"messages": [{"role": "user", "content": f"Write an essay about {topic}."}]}
    request |= {"max_tokens": max_tokens, "n": GROUP_SIZE, "seed": max_tokens, "logprobs": True}
    request |= {"min_tokens": max_tokens, "return_token_ids": True}
    status, response = await api.call("POST", "/v1/chat/completions", json=request)
    assert status == 200, response
    return {"request": request, "response": response}


def compute_gradient(model, response: dict) -> None:
    """A policy gradient with group-normalized advantages. The reward is the text's length."""
    prompt_ids, choices = response["prompt_token_ids"], response["choices"]
    rewards = torch.tensor([float(len(choice["message"]["content"])) for choice in choices])
    token_ids = torch.tensor([prompt_ids + choice["token_ids"] for choice in choices])
    logits = model(token_ids).logits[:, len(prompt_ids) - 1 : -1]
    logprobs = logits.log_softmax(-1).gather(2, token_ids[:, len(prompt_ids) :, None])
    advantages = (rewards - rewards.mean()) / (rewards.std() + 1e-6)
    model.zero_grad()
    (-advantages * logprobs.mean((1, 2))).mean().backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    model = transformers.AutoModelForCausalLM.from_pretrained(MODEL_ID, dtype=torch.float32)
    model_directory = directory / "model"
    transformers.AutoTokenizer.from_pretrained(MODEL_ID).save_pretrained(model_directory)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-5, weight_decay=0.0)
    async with open_vllm_fleet() as fleet:
        await fleet.add_reloading_worker("--dtype=bfloat16", OMP_NUM_THREADS="2")
        save_version(model, model_directory)
        await fleet.serve_directory(model_directory)
        topics = TOPICS[: WARMUP_STEP_COUNT + 1]
        for group in await asyncio.gather(*(sample_group(fleet.api, t, 32) for t in topics)):
            optimizer.step()  # The first has no gradient yet.
            await asyncio.to_thread(compute_gradient, model, group["response"])
        true_tensors = save_version(model, model_directory)
        await fleet.serve_directory(model_directory)
        records = {
            count: await asyncio.gather(*(sample_group(fleet.api, t, count) for t in TOPICS))
            for count in TOKEN_COUNTS
        }
        fleet.servers[0].terminate()
        start_values = [parameter.detach().clone() for parameter in model.parameters()]
        optimizer.param_groups[0]["lr"] = 1.0  # The step is proportional to it.
        optimizer.step()
        steps = [p.detach() - s for p, s in zip(model.parameters(), start_values, strict=True)]
        for learning_rate in (0.0, *LEARNING_RATES):
            for parameter, start, step in zip(model.parameters(), start_values, steps, strict=True):
                parameter.data = start + learning_rate * step
            tensors = save_version(model, model_directory)
            changed_count = sum(int((t != true_tensors[n]).sum()) for n, t in tensors.items())
            version = await fleet.publish_directory(model_directory)
            for token_count, groups in records.items():
                report = await audit_as_version(groups, version, directory, arguments)
                print(
                    f"{learning_rate=:g} changed={changed_count / model.num_parameters():.2%} "
                    f"{token_count=}: {report.format_summary()}",
                    flush=True,
                )


def claim_version(record: dict, version: int) -> dict:
    claim = {"weight_version": version, "weight_digest": None, "system_fingerprint": None}
    return record | {"response": record["response"] | claim}


async def audit_as_version(records, version: int, directory: Path, arguments):
    lines = [json.dumps(claim_version(record, version)) for record in records]
    (path := directory / "records.jsonl").write_text("\n".join(lines))
    return await audit_file(path, external_logprob_tolerance=arguments.tolerance)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tolerance", type=float, default=DEFAULT_EXTERNAL_LOGPROB_TOLERANCE)
    torch.set_num_threads(2)
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_benchmark(Path(temporary_directory), parser.parse_args()))
