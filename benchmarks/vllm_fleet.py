"""Sessions and long requests across publishes, on vLLM servers that each hold one version.

Run it in the environment of scripts/test-vllm: python -m benchmarks.vllm_fleet

Every output is audited under its own version, and again under a neighbor as a control.
"""

import argparse
import asyncio
import json
import re
import statistics
import tempfile
import time
from pathlib import Path

import torch
import transformers

from benchmarks.audit_sensitivity import MODEL_ID, TOPICS, claim_version
from tests.support.vllm_fleet import VllmFleet, open_vllm_fleet
from weightcast.audit.auditor import audit_file

CHANGED_SHARE = 0.02
RELATIVE_CHANGE = 0.5  # Far more than an optimizer's, so that the audit separates the versions.
TRAJECTORY_VERSIONS = (1, 2)  # Each needs a keeper.
TRAJECTORY_COUNT = 3  # Of sessions, and of long requests, on each of those versions.


class Scenario:
    def __init__(self, fleet: VllmFleet, arguments: argparse.Namespace) -> None:
        self.fleet, self.arguments = fleet, arguments
        self.head_version = 1
        self.is_finished = False
        self.records, self.failures = [], []

    async def run_request(self, kind: str, prompt, max_tokens: int, session_id=None) -> dict:
        request = {"prompt": prompt, "max_tokens": max_tokens, "seed": None}
        request |= {"logprobs": 0, "ignore_eos": True, "return_token_ids": True}
        status, response = await self.fleet.api.complete(session_id=session_id, **request)
        record = {"request": request, "response": response, "kind": kind, "head": self.head_version}
        (self.records if status == 200 else self.failures).append(record)
        return response

    async def run_session(self, prompt) -> None:
        _, session = await self.fleet.api.call("POST", "/v1/sessions")
        while not self.is_finished:
            response = await self.run_request("turn", prompt, 24, session["session_id"])
            if "choices" in response:
                assert response["weight_version"] == session["weight_version"]
                choice = response["choices"][0]
                prompt = choice["prompt_token_ids"] + choice["token_ids"]
            await asyncio.sleep(self.arguments.period_seconds / 2)

    async def run_short_requests(self) -> None:
        while not self.is_finished:
            await self.run_request("short", "Once upon a time", 32)
            await asyncio.sleep(1)

    async def run_publishes(self, model, directory: Path) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.run_short_requests())
            for _ in range(self.arguments.publish_count):
                if self.head_version in TRAJECTORY_VERSIONS:
                    for prompt in (f"An essay about {t}." for t in TOPICS[:TRAJECTORY_COUNT]):
                        max_tokens = self.arguments.long_token_count
                        tasks.create_task(self.run_request("long", prompt, max_tokens))
                        tasks.create_task(self.run_session(prompt))
                period = tasks.create_task(asyncio.sleep(self.arguments.period_seconds))
                await asyncio.to_thread(save_next_version, model, directory)
                self.head_version = await self.fleet.publish_directory(directory)
                await period
            self.is_finished = True

    async def print_results(self, path: Path) -> None:
        print(f"failure_count={len(self.failures)}", *(f["response"] for f in self.failures[:5]))
        for kind in ("long", "turn", "short"):
            records = [record for record in self.records if record["kind"] == kind]
            spans = [r["head"] - r["response"]["weight_version"] for r in records]
            print(f"{kind}: count={len(spans)} publishes_survived={sorted(set(spans))}")
        print("handoff_count", await self.fleet.api.read_metric("weightcast_gateway_resumes_total"))
        logs = "".join(worker.read_log() for worker in self.fleet.cluster.workers)
        for pattern in (r"loaded version=(?!1 )\d+ seconds=([\d.]+)", r"written_bytes=([1-9]\d*)"):
            values = list(map(float, re.findall(pattern, logs)))
            print(pattern, len(values), min(values), statistics.median(values), max(values))
        for server in self.fleet.servers:
            server.terminate()
        neighbors = [
            claim_version(r, r["response"]["weight_version"] - 1 or 2) for r in self.records
        ]
        for name, records in (("own version", self.records), ("neighbor", neighbors)):
            path.write_text("\n".join(map(json.dumps, records)))
            report = await audit_file(path)
            print(f"{name}: {report.format_summary()}", *report.findings[:1], flush=True)


def save_next_version(model, directory: Path) -> None:
    for parameter in model.parameters():
        values = parameter.detach().view(-1)
        indexes = torch.randint(len(values), (int(CHANGED_SHARE * len(values)),))
        values[indexes] *= 1 + RELATIVE_CHANGE * torch.empty(len(indexes)).uniform_(-1, 1)
    model.save_pretrained(directory)


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    model = transformers.AutoModelForCausalLM.from_pretrained(MODEL_ID)
    model.save_pretrained(model_directory := directory / "model")
    transformers.AutoTokenizer.from_pretrained(MODEL_ID).save_pretrained(model_directory)
    async with open_vllm_fleet() as fleet:
        for _ in range(arguments.worker_count):
            await fleet.add_reloading_worker()
        await fleet.serve_directory(model_directory)
        scenario, start_seconds = Scenario(fleet, arguments), time.monotonic()
        await scenario.run_publishes(model, model_directory)
        print(f"duration_seconds={time.monotonic() - start_seconds:.0f}")
        await scenario.print_results(directory / "records.jsonl")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--publish-count", type=int, default=8)
    parser.add_argument("--period-seconds", type=float, default=15.0)
    parser.add_argument("--long-token-count", type=int, default=1500)
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_benchmark(Path(temporary_directory), parser.parse_args()))
