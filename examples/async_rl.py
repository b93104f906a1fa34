"""Asynchronous RL on the CPU: the fleet keeps sampling while the learner trains and publishes.

    OMP_NUM_THREADS=2 weightcast cluster up --engine transformers --environment-file cluster.env
    # In another shell:
    source cluster.env
    python examples/async_rl.py --output trajectories.jsonl
    weightcast audit trajectories.jsonl

The reward is the share of short words in the answer.
"""

import argparse
import asyncio
import itertools
import json
import tempfile

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

import weightcast

TOPICS = ["the sea", "a train", "winter", "a library", "bread", "the moon"]
GROUP_SIZE = 4
MAX_IMPORTANCE_RATIO = 2.0


def compute_reward(text):
    words = text.split()
    return sum(len(word) <= 4 for word in words) / max(len(words), 1)


async def sample_groups(client, prompts, max_tokens, groups):
    for prompt_ids in itertools.cycle(prompts):
        try:
            # A session keeps the whole group on one version, whatever is published meanwhile.
            async with client.open_session() as session:
                options = {"max_tokens": max_tokens, "session": session, "logprobs": 0}
                samples = await asyncio.gather(
                    *(client.generate(prompt_ids, **options) for _ in range(GROUP_SIZE))
                )
        except (weightcast.RequestRefusedError, weightcast.RequestAbortedError) as error:
            print(f"retrying after {error.code}: {error}")
            await asyncio.sleep(1)
        else:
            await groups.put((prompt_ids, samples))


def train_on_group(model, optimizer, prompt_ids, samples):
    """One policy-gradient step, with importance weights because the samples are a little stale."""
    rewards = torch.tensor([compute_reward(sample.text) for sample in samples])
    advantages = (rewards - rewards.mean()) / (rewards.std() + 1e-6)
    for sample, advantage in zip(samples, advantages, strict=True):
        logits = model(torch.tensor([prompt_ids + sample.token_ids[:-1]])).logits[0]
        distribution = torch.distributions.Categorical(logits=logits[len(prompt_ids) - 1 :])
        logprobs = distribution.log_prob(torch.tensor(sample.token_ids))
        ratios = (logprobs.detach() - torch.tensor(sample.logprobs)).exp()
        loss = -(ratios.clamp(max=MAX_IMPORTANCE_RATIO) * advantage * logprobs).mean()
        (loss / len(samples)).backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    return rewards.mean().item()


async def run_training(arguments, publisher, model_files, output):
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    optimizer = torch.optim.AdamW(model.parameters(), lr=arguments.learning_rate)
    for component in (tokenizer, model.config, model.generation_config):
        component.save_pretrained(model_files)

    def publish_weights(step):  # Returns a future as soon as the weights are copied.
        weights = {name: value.detach().bfloat16() for name, value in model.named_parameters()}
        return publisher.publish_async(weights, {"step": step}, extra_files=model_files)

    chats = [[{"role": "user", "content": f"Describe {topic}."}] for topic in TOPICS]
    prompts = tokenizer.apply_chat_template(chats, add_generation_prompt=True, return_dict=False)
    publication = publish_weights(step=0)
    await asyncio.wrap_future(publication)
    groups = asyncio.Queue(maxsize=1)
    async with weightcast.Client() as client, asyncio.TaskGroup() as tasks:
        samplers = [
            tasks.create_task(sample_groups(client, part, arguments.max_tokens, groups))
            for part in (prompts[::2], prompts[1::2])
        ]
        for step in range(1, arguments.step_count + 1):
            prompt_ids, samples = await groups.get()
            output.writelines(json.dumps(sample.audit_record) + "\n" for sample in samples)
            reward = await asyncio.to_thread(train_on_group, model, optimizer, prompt_ids, samples)
            head = (await asyncio.wrap_future(publication)).version
            print(f"{step=} {reward=:.2f} sampled_version={samples[0].weight_version} {head=}")
            publication = await asyncio.to_thread(publish_weights, step)
        await asyncio.wrap_future(publication)
        for sampler in samplers:
            sampler.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--step-count", type=int, default=12)
    parser.add_argument("--max-tokens", type=int, default=20)
    parser.add_argument("--learning-rate", type=float, default=1e-5)
    parser.add_argument("--output", default="trajectories.jsonl")
    arguments = parser.parse_args()
    with (
        weightcast.Publisher() as publisher,
        tempfile.TemporaryDirectory() as model_files,
        open(arguments.output, "w") as output,
    ):
        asyncio.run(run_training(arguments, publisher, model_files, output))
