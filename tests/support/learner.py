"""A small model that takes training steps, and checks the logprobs of real servers."""

import copy
import re
import shutil

import torch
import transformers
from safetensors.torch import load_file, save_file

from tests.support.cluster import wait_until_async
from tests.support.tiny_model import write_tiny_model

PROMPT = list(range(1, 200))
UP_NAME = "model.layers.1.mlp.up_proj.weight"
SETTINGS = {
    "vocab_size": 257,  # vLLM pads it.
    "hidden_size": 128,
    "intermediate_size": 256,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 1,  # Each rank has a copy of it.
    "max_position_embeddings": 2048,
    "initializer_range": 0.05,
    "bos_token_id": 0,
    "eos_token_id": 0,
}


class Learner:
    max_mean_error = 0.03  # Of a logprob, against the model in transformers.

    def __init__(self, directory, config) -> None:
        self.directory = write_tiny_model(directory, 0)
        for path in directory.glob("model*"):
            path.unlink()
        self.model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
        self.model.requires_grad_(False).eval()

    def save_step(self, density: float):
        for parameter in self.model.parameters():
            is_changed = torch.rand(parameter.shape) < density
            parameter += is_changed * 0.1 * torch.randn(parameter.shape)
        self.model.save_pretrained(self.directory)
        return self.directory

    async def check_logprobs(self, fleet) -> list[float]:
        """A step of density 0.02 moves these logprobs by more than 0.1 on average."""
        status, response = await fleet.api.complete(prompt=PROMPT, max_tokens=1, prompt_logprobs=0)
        assert status == 200, response
        positions = zip(response["choices"][0]["prompt_logprobs"][1:], PROMPT[1:], strict=True)
        logprobs = [position[str(token_id)]["logprob"] for position, token_id in positions]
        logits = self.model(torch.tensor([PROMPT])).logits[0].float()
        expected = logits.log_softmax(-1)[range(len(logprobs)), PROMPT[1:]]
        assert (torch.tensor(logprobs) - expected).abs().mean() < self.max_mean_error
        return logprobs


def read_last_count(worker, name: str) -> int:
    return int(re.findall(rf"\b{name}=(\d+)", worker.read_log())[-1])


async def wait_for_log(worker, pattern: str, timeout_seconds: float = 60) -> None:
    await wait_until_async(lambda: re.search(pattern, worker.read_log()), timeout_seconds)


def save_edited_copy(directory, destination, changes):
    path = shutil.copytree(directory, destination) / "model.safetensors"
    tensors = load_file(directory / path.name) | changes
    save_file({name: tensor for name, tensor in tensors.items() if tensor is not None}, path)
    return destination


async def check_updates(fleet, learner, *arguments, check_version=None) -> str:
    """Return the log of the updated server."""
    worker = await fleet.add_reloading_worker(*arguments)
    await fleet.serve_directory(learner.save_step(0.02))
    previous_logprobs = await learner.check_logprobs(fleet)
    for density in (0.3, 0.02, 0.001):
        await fleet.serve_directory(learner.save_step(density))
        logprobs = await learner.check_logprobs(fleet)
        assert logprobs != previous_logprobs
        previous_logprobs = logprobs
        if check_version:
            await check_version()
    assert read_last_count(worker, "unverified_parameter_count") == 0
    assert (
        0 < read_last_count(worker, "written_bytes") < read_last_count(worker, "verified_bytes") / 4
    )
    (server,) = fleet.servers
    log = server.read_log()
    assert "repairing" not in log
    assert server.terminate() is not None
    server.start()
    await fleet.wait_for_version(4)
    assert read_last_count(worker, "written_bytes") == 0
    assert await learner.check_logprobs(fleet) == logprobs
    return log


async def check_refused_updates(fleet, worker, learner, copy_parameter) -> None:
    """Publish versions with wrong tensors, and one after `copy_parameter` has run in a rank."""
    for name, tensor, cause in (
        (UP_NAME, None, "lacks all or part"),
        ("model.norm.weight", torch.ones(64), "lacks all or part"),
        ("v_head.weight", torch.ones(8), "does not use"),
        ("lm_head.weight", torch.ones(257, 128), "does not use"),
    ):
        directory = save_edited_copy(
            learner.directory, learner.directory.parent / name, {name: tensor}
        )
        await fleet.publish_directory(directory)
        await wait_for_log(worker, f"{cause}.* {name}")
    await fleet.wait_for_version(version := await fleet.publish_directory(learner.save_step(0.02)))
    logprobs = await learner.check_logprobs(fleet)
    await copy_parameter()
    previous_model = copy.deepcopy(learner.model)
    await fleet.publish_directory(learner.save_step(0.02))
    await wait_for_log(worker, "computed model.norm.merged_weight after its load")
    await fleet.wait_for_version(version)
    learner.model = previous_model
    assert await learner.check_logprobs(fleet) == logprobs
