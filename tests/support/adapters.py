"""Small adapters and bases for the stand-in engine, and the tokens that they must give."""

from pathlib import Path

import numpy
from safetensors.numpy import save_file

import weightcast
from weightcast.engines.standin import compute_tokens
from weightcast.engines.standin_weights import StandinWeights

WIDTH = 256
MODULE = "model.layers.0.self_attn.q_proj"
STEP_READ_BYTES = 4096


def create_factors(seed: int, rank: int = 8, module: str = MODULE, width: int = WIDTH) -> dict:
    generator = numpy.random.default_rng(seed)
    return {
        f"base_model.model.{module}.lora_A.weight": generator.random((rank, width), numpy.float32),
        f"base_model.model.{module}.lora_B.weight": generator.random((WIDTH, rank), numpy.float32),
    }


class AdapterRun:
    """Publishes directories of new random weights, and checks outputs against them."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._directories: dict[str, Path] = {}  # By digest.
        self._seed = 0

    def save_adapter(self, tensors: dict | None = None, rank: int = 8) -> Path:
        directory = self._create_directory()
        tensors = create_factors(self._seed, rank) if tensors is None else tensors
        save_file(tensors, directory / "adapter_model.safetensors")
        (directory / "adapter_config.json").write_text('{"peft_type": "LORA", "lora_alpha": 16}')
        return directory

    def publish_base(self, model: str = "default") -> weightcast.PublishedVersion:
        directory = self._create_directory()
        weight = numpy.random.default_rng(self._seed).random((WIDTH, WIDTH), numpy.float32)
        save_file({f"{MODULE}.weight": weight}, directory / "model.safetensors")
        return self.publish_directory(directory, model)

    def publish_adapter(self, model: str, base=("default", 1), rank: int = 8):
        return self.publish_directory(self.save_adapter(rank=rank), model, base=base)

    def publish_directory(self, directory: Path, model: str, **options):
        with weightcast.Publisher(model=model) as publisher:
            published = publisher.publish(directory, **options)
        self._directories[published.digest] = directory
        return published

    def check_response(self, response: dict, prompt: str, token_ids=None) -> tuple:
        """Return the adapter's name and version, and the base's version."""
        base, adapter = (
            StandinWeights.from_directory(self._directories[response[field]])
            for field in ("base_weight_digest", "weight_digest")
        )
        token_ids = token_ids or response["choices"][0]["token_ids"]
        seed = response["choices"][0].get("seed", response["seed"])
        expected = compute_tokens(base, prompt, seed, len(token_ids), STEP_READ_BYTES, adapter)
        assert token_ids and token_ids == expected
        return response["weight_model"], response["weight_version"], response["base_weight_version"]

    async def generate(self, client: weightcast.Client, model: str | None, **fields) -> tuple:
        completion = await client.generate("hello", model=model, **{"max_tokens": 4} | fields)
        return self.check_response(completion.response, "hello")

    def _create_directory(self) -> Path:
        self._seed += 1
        (directory := self.directory / f"weights{self._seed}").mkdir()
        return directory
