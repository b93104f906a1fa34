"""GRPO with TRL on a weightcast fleet: teach a small model to answer sums within 12 tokens.

docs/trl.md has the commands that start the fleet and audit the run.
"""

import argparse
import itertools
import random
import re
from pathlib import Path

import torch
from datasets import Dataset
from trl import AsyncGRPOConfig
from trl_cpu import enable_cpu_training

from weightcast.frameworks.trl import WeightcastGRPOTrainer


def create_dataset():
    rows = [
        {"prompt": [{"role": "user", "content": f"What is {a} + {b}?"}], "answer": str(a + b)}
        for a, b in itertools.product(range(1, 21), range(1, 10))
    ]
    random.Random(0).shuffle(rows)
    return Dataset.from_list(rows)


def compute_rewards(completions, answer, **columns):
    """The reward is 1 if the last number in the completion is the sum."""
    return [
        float(re.findall(r"\d+", completion[-1]["content"])[-1:] == [expected])
        for completion, expected in zip(completions, answer, strict=True)
    ]


def train_model(arguments):
    if not torch.cuda.is_available():
        enable_cpu_training()
    config = AsyncGRPOConfig(
        output_dir=str(arguments.output_directory),
        max_steps=arguments.step_count,
        learning_rate=arguments.learning_rate,
        num_generations=8,
        max_completion_length=12,
        max_concurrent_rollouts=32,
        token_budget=512,
        bf16=torch.cuda.is_available(),
        gradient_checkpointing=False,
        save_strategy="no",
        report_to="none",
    )
    trainer = WeightcastGRPOTrainer(
        arguments.model,
        compute_rewards,
        config,
        create_dataset(),
        publish_dtype="bfloat16",
        audit_path=arguments.output_directory / "trajectories.jsonl",
    )
    trainer.train()
    trainer.save_state()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--step-count", type=int, default=30)
    parser.add_argument("--learning-rate", type=float, default=1e-5)
    parser.add_argument("--output-directory", type=Path, default=Path("grpo-run"))
    train_model(parser.parse_args())
