"""The rollout side of the TRL adapter. It runs in the process that TRL spawns."""

import asyncio
import contextlib
import json
import logging
import time
from array import array
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from http import HTTPStatus
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import aiohttp
from trl.trainer.async_grpo_trainer import AsyncRolloutLoop, Rollout

from weightcast.api.server import SESSION_HEADER
from weightcast.config import load_config
from weightcast.errors import (
    ConfigurationError,
    ErrorCode,
    OperationTimeoutError,
    RequestAbortedError,
)
from weightcast.log.client import LogClient
from weightcast.system.tasks import cancel_tasks
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

logger = logging.getLogger(__name__)

MAX_REQUEST_ATTEMPTS = 30  # As for TRL's completion requests.
SESSION_RETRY_DELAY_SECONDS = 0.2
SESSION_DELETE_TIMEOUT_SECONDS = 5.0
MAX_CONSECUTIVE_ABORTED_GROUPS = 8
MAX_CACHED_VERSION_COUNT = 256


class _Session(NamedTuple):
    session_id: str
    model_version: int  # TRL's count of weight syncs, which differs from the log's version.


@dataclass
class _Group:
    session: asyncio.Task[_Session]
    remaining_rollout_count: int
    abort: RequestAbortedError | None = None
    rollout_tasks: set[asyncio.Task[Any] | None] = field(default_factory=set)
    # The last abort of each task's own requests.
    direct_aborts: dict[asyncio.Task[Any] | None, Exception] = field(default_factory=dict)
    sampled_tokens: set[tuple[int, float]] = field(default_factory=set)  # See `_identify_tokens`.
    # The requests that an outage has failed, until a retry succeeds: by `id` of the kept payload.
    failed_requests: dict[int, tuple[object, Exception]] = field(default_factory=dict)
    # Likewise, other groups' failed and aborted requests, which may have served this group.
    shared_failures: dict[int, tuple[object, Exception]] = field(default_factory=dict)


_current_group: ContextVar[_Group | None] = ContextVar("current_group", default=None)


def _identify_tokens(
    token_ids: Iterable[int], logprobs: Iterable[float]
) -> Iterator[tuple[int, float]]:
    """Pair each ID with its float32 logprob. A pair survives slicing and copying of its turn."""
    return zip(map(int, token_ids), array("f", logprobs), strict=False)


def _iterate_sampled_tokens(response: dict[str, Any]) -> Iterator[tuple[int, float]]:
    for choice in response["choices"]:
        details = choice.get("logprobs") or {}
        chat_logprobs = [token["logprob"] for token in details.get("content") or ()]
        logprobs = details.get("token_logprobs") or chat_logprobs
        yield from _identify_tokens(choice.get("token_ids") or (), logprobs)


def _iterate_trained_tokens(rollout: Any) -> Iterator[tuple[int, float]]:
    for turn in rollout.turns:
        mask = [1] * len(turn.output_ids) if turn.output_mask is None else turn.output_mask
        if any(mask):
            logprobs = compress(turn.output_log_probs, mask)
            yield from _identify_tokens(compress(turn.output_ids, mask), logprobs)


class WeightcastRolloutLoop(AsyncRolloutLoop):  # type: ignore[misc]
    """Runs every rollout and turn of a group in one gateway session, and so on one version.

    A subclass may override each of TRL's documented hooks, none of which this class uses. An error
    of the fleet drops its group, and a misuse fails the run, even if a hook catches the exception.
    """

    def __init__(self, *, run_id: str, audit_path: Path | None, **options: Any) -> None:
        super().__init__(**options)
        self._run_id = run_id
        self._audit_path = audit_path
        self._cluster_config = load_config()
        self._groups: dict[int, _Group] = {}  # By group ID, until the group is scored.
        self._open_session_ids: set[str] = set()
        self._metadata_cache: dict[tuple[int, str], dict[str, Any]] = {}  # By version and digest.
        self._consecutive_abort_count = 0
        self._fatal_error: ConfigurationError | None = None

    async def _run_loops(self, stop_event: asyncio.Event) -> None:
        async with OriginConnections(self._cluster_config, Role.PUBLISH) as origins:
            self._log = LogClient(origins)
            await super()._run_loops(stop_event)

    async def _init_kv_cap(self) -> None:
        """The gateway balances the load, so only `max_concurrent_rollouts` limits it."""

    async def _control_loop(self, stop_event: asyncio.Event) -> None:
        """Delete the sessions on stop or failure. TRL's own method polls vLLM's metrics."""
        try:
            await stop_event.wait()
        finally:  # Now, because TRL terminates this process if long rollouts delay its exit.
            if tasks := [group.session for group in self._groups.values()]:
                await asyncio.wait(tasks, timeout=SESSION_DELETE_TIMEOUT_SECONDS)
                await cancel_tasks(tasks)
            await asyncio.gather(*map(self._delete_session, self._open_session_ids))

    async def _generate_and_score_environment(
        self, prompt: Any, tools: Any, group_id: int, environment: object
    ) -> Any:
        if group_id not in self._groups:
            task = asyncio.create_task(self._create_session())
            self._groups[group_id] = _Group(task, self.config.num_generations)
        group = self._groups[group_id]
        _current_group.set(group)  # Each rollout is a task, and so has its own context.
        group.rollout_tasks.add(asyncio.current_task())
        result = Rollout([], [], []), None
        try:
            await asyncio.shield(group.session)
            if group.abort is None:
                result = await super()._generate_and_score_environment(
                    prompt, tools, group_id, environment
                )
        except RequestAbortedError as error:
            group.abort = group.abort or error
            if error is group.direct_aborts.get(asyncio.current_task()):
                self._withdraw_abort(error)
        except Exception:
            self._raise_fatal_error()
            if group.abort is None:  # Otherwise the rollout may have wrapped the abort.
                raise
        self._raise_fatal_error()
        if not group.sampled_tokens.issuperset(_iterate_trained_tokens(result[0])):
            self._fail_run(
                f"a rollout of {group_id=} trains on a token and logprob that its group's session "
                "did not sample, so the group could mix versions: call generate_one_turn in the "
                "rollout's own context, not in a task that groups share, and give other tokens "
                "output_mask=0"
            )
        group.remaining_rollout_count -= 1
        if not group.remaining_rollout_count and not group.session.exception():
            await self._delete_session(group.session.result().session_id)
        return result

    async def _score_group(self, group: Any) -> Any:
        self._raise_fatal_error()
        state = self._groups.pop(group.group_id)
        own_error = state.abort or next((item for _, item in state.failed_requests.values()), None)
        error = own_error or next((item for _, item in state.shared_failures.values()), None)
        self._push_metrics({"weightcast/aborted_group_count": float(error is not None)})
        if error is None:
            self._consecutive_abort_count = 0
            # TRL has assumed the latest sync, which the fleet may not have served yet.
            group.model_version = state.session.result().model_version
            samples = await super()._score_group(group)
            self._raise_fatal_error()
            return samples
        # Its finished rollouts are the short ones, so training on them would bias the policy.
        logger.warning("dropping a group: group_id=%d error=%r", group.group_id, str(error))
        self._consecutive_abort_count += own_error is not None
        # One fault can abort every group that is in flight.
        concurrent_count = self.config.max_concurrent_rollouts // self.config.num_generations
        if self._consecutive_abort_count > concurrent_count + MAX_CONSECUTIVE_ABORTED_GROUPS:
            raise error
        self._dropped_in_a_row -= 1  # TRL counts an empty result as a group with equal rewards.
        return []

    async def _post(
        self, path: str, payload: dict[str, Any], timeout: float, max_retries: int = 3
    ) -> Any:
        def send_with_retries() -> Any:
            return self._retry(
                lambda: self._send_request("POST", path, payload, timeout),
                f"POST {path}",
                max_retries,
            )

        if not path.endswith("/completions"):
            return await send_with_retries()
        group = self._get_running_group()
        try:
            response = await send_with_retries()
        except RequestAbortedError as error:
            self._get_running_group().abort = group.direct_aborts[asyncio.current_task()] = error
            self._share_failure(payload, error)
            raise
        except (aiohttp.ClientError, OSError) as error:
            status = error.status if isinstance(error, aiohttp.ClientResponseError) else 0
            if status // 100 == 4:  # A rollout may handle an invalid request, such as a long one.
                self._clear_failure(payload)
            else:
                group.failed_requests[id(payload)] = payload, error
                if asyncio.current_task() not in group.rollout_tasks:  # Or see `_retry`.
                    self._share_failure(payload, error)
            raise
        self._clear_failure(payload)
        group.sampled_tokens.update(_iterate_sampled_tokens(response))
        if self._audit_path is not None:
            with self._audit_path.open("a") as file:
                file.write(json.dumps({"request": payload, "response": response}) + "\n")
        return response

    async def _retry(
        self, coro_factory: Callable[[], Awaitable[Any]], label: str, max_attempts: int = 1
    ) -> Any:
        """Share a request's failure once its retries have run out, since a rollout may catch it."""
        try:
            return await super()._retry(coro_factory, label, max_attempts)
        except Exception as error:
            group = _current_group.get()
            for payload, failure in group.failed_requests.values() if group else ():
                if failure is error:
                    self._share_failure(payload, error)
            raise

    def _share_failure(self, payload: object, error: Exception) -> None:
        """Mark every running group: a task keeps its context, whichever group it samples for."""
        for running_group in self._groups.values():
            if running_group.remaining_rollout_count:
                running_group.shared_failures[id(payload)] = payload, error

    def _withdraw_abort(self, error: RequestAbortedError) -> None:
        """`error` has ended the rollout that sent its request, so no code has caught it."""
        for other_group in self._groups.values():
            failures = other_group.shared_failures.items()
            other_group.shared_failures = {k: item for k, item in failures if item[1] is not error}

    def _clear_failure(self, payload: dict[str, Any]) -> None:
        for group in self._groups.values():
            group.failed_requests.pop(id(payload), None)
            group.shared_failures.pop(id(payload), None)

    def _get_running_group(self) -> _Group:
        if (group := _current_group.get()) is None:
            self._fail_run(
                "a completion outside its rollout's context has no session, so its group could mix "
                "versions: start its thread with asyncio.to_thread or copy_context().run"
            )
        if not group.remaining_rollout_count:
            self._fail_run(
                "a completion runs in the context of a group that has ended, so its group could "
                "mix versions: do not sample in a task that outlives its rollout"
            )
        return group

    def _fail_run(self, message: str) -> NoReturn:
        self._fatal_error = self._fatal_error or ConfigurationError(message)
        raise self._fatal_error

    def _raise_fatal_error(self) -> None:
        if self._fatal_error is not None:
            raise self._fatal_error

    async def _create_session(self) -> _Session:
        """Return a session on a version of this run. A worker may still serve an earlier run's."""
        timeout_seconds = self.config.vllm_server_timeout
        deadline = time.monotonic() + timeout_seconds
        while True:
            session = await self._post("/v1/sessions", {}, timeout_seconds, MAX_REQUEST_ATTEMPTS)
            self._open_session_ids.add(session["session_id"])
            version = session["weight_version"]
            metadata = await self._read_metadata(version, session["weight_digest"])
            max_staleness = self.config.max_staleness
            if metadata.get("run_id") != self._run_id:
                cause = f"which run_id={self._run_id} did not publish"
            elif metadata["model_version"] < self.model_version - max_staleness:
                # TRL would drop every sample, so no step and no publish would follow.
                cause = (
                    f"which is more than {max_staleness=} syncs old: see `weightcast status`, or "
                    "resume from a checkpoint after a rollback"
                )
            else:
                return _Session(session["session_id"], metadata["model_version"])
            await self._delete_session(session["session_id"])
            if time.monotonic() >= deadline:
                raise OperationTimeoutError(
                    f"after vllm_server_timeout={timeout_seconds}, the fleet serves {version=}, "
                    + cause
                )
            await asyncio.sleep(SESSION_RETRY_DELAY_SECONDS)

    async def _delete_session(self, session_id: str) -> None:
        # After a failure, the session expires by itself.
        with contextlib.suppress(aiohttp.ClientError, OSError, RequestAbortedError):
            path = f"/v1/sessions/{session_id}"
            await self._send_request("DELETE", path, None, SESSION_DELETE_TIMEOUT_SECONDS)
        self._open_session_ids.discard(session_id)

    async def _read_metadata(self, version: int, digest: str) -> dict[str, Any]:
        cache = self._metadata_cache
        if (version, digest) not in cache:
            timeout_seconds = self.config.vllm_server_timeout
            entry = await self._log.read_entry(version, timeout_seconds=timeout_seconds)
            if len(cache) >= MAX_CACHED_VERSION_COUNT:
                del cache[min(cache)]
            cache[version, digest] = entry.metadata if entry.digest == digest else {}
        return cache[version, digest]

    async def _send_request(
        self, method: str, path: str, payload: dict[str, Any] | None, timeout_seconds: float
    ) -> Any:
        """Raise RequestAbortedError, or an aiohttp error, which TRL retries unless it is a 4xx."""
        config = self._cluster_config
        headers = {"Authorization": f"Bearer {config.api_key}"}
        if (group := _current_group.get()) is not None:
            headers[SESSION_HEADER] = group.session.result().session_id
        async with self.session.request(
            method,
            self.vllm_server_url + path,
            json=payload,
            headers=headers,
            ssl=config.tls.client_context if config.tls else True,
            timeout=aiohttp.ClientTimeout(total=timeout_seconds),
        ) as response:
            if response.status == HTTPStatus.GONE:
                error = (await response.json())["error"]
                if error["code"] == ErrorCode.GATEWAY_LOST:  # Any gateway continues the session.
                    raise aiohttp.ServerDisconnectedError(error["message"])
                raise RequestAbortedError(error["message"], error["code"])
            if not response.ok:
                raise aiohttp.ClientResponseError(
                    response.request_info, (), status=response.status, message=await response.text()
                )
            return await response.json()
