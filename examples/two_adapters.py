"""Trains two LoRA adapters at once on one base model, with a KL penalty from a reference model.

    OMP_NUM_THREADS=2 weightcast cluster up --engine transformers --model base --model reference \
        --environment-file cluster.env
    # In another shell, with peft installed:
    source cluster.env
    python examples/two_adapters.py --output trajectories.jsonl

The adapter `short` is rewarded for short words, and `long` for long ones. The program ends with
the audit of every output, and exits with its status.
"""

import argparse
import asyncio
import itertools
import json
import sys
import tempfile
from pathlib import Path

import peft
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

import weightcast
from weightcast.audit.auditor import audit_file

TOPICS = ["the sea", "a train", "winter", "a library", "bread", "the moon"]
REWARD_SIGNS = {"short": -1.0, "long": 1.0}  # By the adapter's name.
GROUP_SIZE = 4
KL_WEIGHT = 0.05
START_TIMEOUT_SECONDS = 300


def publish_frozen_model(name, model, tokenizer):
    """Return its version once the workers serve it."""
    with weightcast.Publisher(model=name) as publisher, tempfile.TemporaryDirectory() as directory:
        model.save_pretrained(directory)
        tokenizer.save_pretrained(directory)
        version = publisher.publish(directory).version
        publisher.wait_for_fleet(version, timeout_seconds=START_TIMEOUT_SECONDS)
    return version


def compute_mean_word_length(text):
    words = text.split()
    return sum(map(len, words)) / max(len(words), 1)


async def compute_reward(client, name, prompt_ids, sample, output):
    """The reference model scores the sample as part of a prompt."""
    scored = await client.generate(
        prompt_ids + sample.token_ids, model="reference", max_tokens=1, prompt_logprobs=0
    )
    output.writelines(json.dumps(item.audit_record) + "\n" for item in (sample, scored))
    positions = scored.response["choices"][0]["prompt_logprobs"][len(prompt_ids) :]
    pairs = zip(positions, sample.token_ids, strict=True)
    reference_logprob = sum(position[str(token_id)]["logprob"] for position, token_id in pairs)
    divergence = sum(sample.logprobs) - reference_logprob
    return REWARD_SIGNS[name] * compute_mean_word_length(sample.text) - KL_WEIGHT * divergence


def train_on_group(model, optimizer, prompt_ids, samples, rewards):
    advantages = (rewards - rewards.mean()) / (rewards.std() + 1e-6)
    for sample, advantage in zip(samples, advantages, strict=True):
        logits = model(torch.tensor([prompt_ids + sample.token_ids[:-1]])).logits[0]
        distribution = torch.distributions.Categorical(logits=logits[len(prompt_ids) - 1 :])
        logprobs = distribution.log_prob(torch.tensor(sample.token_ids))
        (-advantage * logprobs.mean() / len(samples)).backward()
    optimizer.step()
    optimizer.zero_grad()


async def train_adapter(name, base_version, client, prompts, arguments, output):
    """Each adapter is a model with its own publisher, so this could be a program of its own."""
    base_model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    config = peft.LoraConfig(r=8, lora_alpha=16, target_modules="all-linear")
    model = peft.get_peft_model(base_model, config)
    optimizer = torch.optim.AdamW(model.parameters(), lr=arguments.learning_rate)
    with weightcast.Publisher(model=name) as publisher, tempfile.TemporaryDirectory() as directory:

        def publish_adapter(step):
            model.save_pretrained(directory, save_embedding_layers=False)
            return publisher.publish(directory, {"step": step}, base=("base", base_version)).version

        version = await asyncio.to_thread(publish_adapter, 0)
        for step, prompt_ids in zip(range(1, arguments.step_count + 1), itertools.cycle(prompts)):
            options = {"max_tokens": arguments.max_tokens, "logprobs": 0}
            samples = await client.generate_group(
                prompt_ids, GROUP_SIZE, model=name, weight_version=version, **options
            )
            scorers = (compute_reward(client, name, prompt_ids, item, output) for item in samples)
            rewards = torch.tensor(await asyncio.gather(*scorers))
            print(f"adapter={name} {step=} {version=} reward={rewards.mean():.2f}", flush=True)
            await asyncio.to_thread(train_on_group, model, optimizer, prompt_ids, samples, rewards)
            version = await asyncio.to_thread(publish_adapter, step)


async def run_training(arguments):
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    model = AutoModelForCausalLM.from_pretrained(arguments.model)
    # The reference is a model of its own, so it can have its own workers and other weights.
    publish_frozen_model("reference", model, tokenizer)
    base_version = publish_frozen_model("base", model, tokenizer)
    chats = [[{"role": "user", "content": f"Describe {topic}."}] for topic in TOPICS]
    prompts = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_dict=False)
    with arguments.output.open("w") as output:
        async with weightcast.Client(model="base") as client, asyncio.TaskGroup() as tasks:
            for name in REWARD_SIGNS:
                tasks.create_task(
                    train_adapter(name, base_version, client, prompts, arguments, output)
                )
    report = await audit_file(arguments.output)
    print(report.format_summary(), *report.findings, sep="\n")
    return report.exit_status


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--step-count", type=int, default=6)
    parser.add_argument("--max-tokens", type=int, default=16)
    parser.add_argument("--learning-rate", type=float, default=1e-3)
    parser.add_argument("--output", type=Path, default="trajectories.jsonl")
    sys.exit(asyncio.run(run_training(parser.parse_args())))
