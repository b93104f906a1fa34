"""Delta size against order-0 entropy on real policy-gradient steps of a small language model.

python benchmarks/real_deltas.py --learning-rates 1e-6 3e-6 1e-5

With `--formats`, it measures only the layers' matrices, in each of those formats.
"""

import argparse
from collections.abc import Iterator
from pathlib import Path

import numpy
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from weightcast.codec.chunk_decoder import decode_chunk
from weightcast.codec.chunk_encoder import encode_content
from weightcast.format.manifest import FileSpec, Manifest
from weightcast.publisher.file_pool import FilePool
from weightcast.publisher.planning import SPARSE_CHUNK_SIZE
from weightcast.tensors.quantization_schemes import SCHEMES

MODEL_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
PROMPTS = ["Describe a river.", "What is a prime number?", "Name a good book.", "Why is ice cold?"]
SAMPLES_PER_PROMPT = 4


def train_policy(
    model_name: str, learning_rate: float, step_count: int
) -> Iterator[torch.nn.Module]:
    """Yield the model after each AdamW step on fp32 master weights."""
    torch.manual_seed(0)
    tokenizer = AutoTokenizer.from_pretrained(model_name, padding_side="left")
    model = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    for parameter in model.parameters():
        # A bf16 checkpoint starts at the center of each rounding interval, unlike a running job.
        bits = parameter.data.view(torch.int32)
        bits += torch.randint_like(bits, -0x7FFF, 0x8000) * (parameter.data != 0)
    optimizer = torch.optim.AdamW(model.parameters(), learning_rate, fused=True)
    chats = [[{"role": "user", "content": prompt}] for prompt in PROMPTS]
    prompts = tokenizer.apply_chat_template(
        chats, add_generation_prompt=True, padding=True, return_tensors="pt", return_dict=True
    )
    prompt_length = prompts["input_ids"].shape[1]
    for _ in range(step_count):
        tokens = model.generate(
            **prompts, do_sample=True, max_new_tokens=20, num_return_sequences=SAMPLES_PER_PROMPT
        )
        completions = tokens[:, prompt_length:]
        texts = tokenizer.batch_decode(completions, skip_special_tokens=True)
        rewards = torch.tensor([len(text.split()) / (len(text) + 1) for text in texts])
        rewards = rewards.view(-1, SAMPLES_PER_PROMPT)
        advantages = (rewards - rewards.mean(1, True)) / (rewards.std(1, keepdim=True) + 1e-6)
        mask = tokens != tokenizer.pad_token_id
        logits = model(tokens, mask, logits_to_keep=completions.shape[1] + 1).logits[:, :-1]
        logprobs = logits.log_softmax(-1).gather(-1, completions[..., None]).squeeze(-1)
        optimizer.zero_grad()
        (-advantages.view(-1, 1) * logprobs * mask[:, prompt_length:]).mean().backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        yield model


def list_matrices(model: torch.nn.Module) -> list[torch.Tensor]:
    """Return the whole blocks of 128 by 128 values of each layer's matrices."""
    return [
        item.data[: item.shape[0] // 128 * 128, : item.shape[1] // 128 * 128].contiguous()
        for name, item in model.named_parameters()
        if name.endswith("_proj.weight")
    ]


def serialize_model(model: torch.nn.Module, format_name: str) -> numpy.ndarray:
    """Return the 16-bit words that a bf16 learner publishes."""
    tensors = [item.data for item in model.parameters()]
    tensors = [item.bfloat16() for item in (list_matrices(model) if format_name else tensors)]
    if scheme := SCHEMES.get(format_name):
        scales = list(map(scheme.compute_scales, tensors))
        tensors = [*scales, *map(scheme.compute_values, tensors, scales)]
    return torch.cat([item.view(-1).view(torch.uint16) for item in tensors]).numpy()


def compute_entropy_bytes(words: numpy.ndarray, base_words: numpy.ndarray) -> float:
    differences = words - base_words
    counts = numpy.bincount(differences[differences != 0], minlength=1)
    counts[0] = len(words) - counts.sum()
    counts = counts[counts > 0]
    return float(-(counts * numpy.log2(counts / len(words))).sum() / 8)


def measure_delta_bytes(words: numpy.ndarray, base_words: numpy.ndarray) -> int:
    """Encode every chunk, and check that decoding it over the base restores it."""
    pool = FilePool(max_free_versions=0)
    manifest = Manifest("0" * 32, (FileSpec("weights", words.nbytes),), SPARSE_CHUNK_SIZE)
    target, base = pool.acquire(manifest), pool.acquire(manifest)
    target.files[0].view[:] = words.view(numpy.uint8)
    base.files[0].view[:] = base_words.view(numpy.uint8)
    payload_size = 0
    for index in range(target.layout.chunk_count):
        chunk = encode_content(target.get_chunk(index), base.get_chunk(index), compress=False)
        decode_chunk(chunk, base, index, base)
        payload_size += len(chunk.payload)
    assert numpy.array_equal(numpy.frombuffer(base.files[0].view, numpy.uint16), words)
    pool.release(target)
    pool.release(base)
    return payload_size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default=MODEL_NAME)
    parser.add_argument("--learning-rates", type=float, nargs="+", default=[1e-6, 3e-6, 1e-5])
    parser.add_argument("--step-count", type=int, default=12)
    parser.add_argument("--formats", nargs="+", choices=["bfloat16", *SCHEMES], default=[""])
    parser.add_argument("--output-directory", type=Path, help="Saves the last two versions.")
    arguments = parser.parse_args()
    print("learning_rate step changed_% delta_% entropy_% delta/entropy delta_MB format")
    for learning_rate in arguments.learning_rates:
        versions: dict[str, numpy.ndarray] = {}
        models = train_policy(arguments.model, learning_rate, arguments.step_count)
        for step, model in enumerate(models, 1):
            for name in arguments.formats:
                base_words = versions.get(name)
                words = versions[name] = serialize_model(model, name)
                if base_words is None:
                    continue
                delta_bytes = measure_delta_bytes(words, base_words)
                entropy_bytes = compute_entropy_bytes(words, base_words)
                print(
                    f"{learning_rate:13g} {step:4} {100 * numpy.mean(words != base_words):9.3f} "
                    f"{100 * delta_bytes / words.nbytes:7.3f} "
                    f"{100 * entropy_bytes / words.nbytes:9.3f} "
                    f"{delta_bytes / entropy_bytes:13.3f} {delta_bytes / 1e6:8.3f} {name}",
                    flush=True,
                )
                if arguments.output_directory and step == arguments.step_count:
                    path = arguments.output_directory / f"{name}{learning_rate:g}"
                    numpy.save(path, [base_words, words])


if __name__ == "__main__":
    main()
