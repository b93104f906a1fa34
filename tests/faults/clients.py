"""An HTTP client that records each exchange. It shares no code with weightcast."""

import ssl
from typing import Any

import aiohttp
import msgspec

from tests.faults.history import (
    Completion,
    History,
    LostSession,
    Session,
    SessionDeletion,
    get_time,
)
from tests.faults.models import create_model

# Longer than a gateway waits for a holder of a version (120 s by default).
STALL_TIMEOUT_SECONDS = 140.0
CONNECT_TIMEOUT_SECONDS = 10.0
SESSION_HEADER = "X-Weightcast-Session"


class RecordingClient:
    """Create it on the event loop that uses it."""

    def __init__(
        self,
        history: History,
        api_key: str,
        step_interval_seconds: float,
        ca_file: str | None = None,
    ) -> None:
        self.streamed_token_count = 0
        self._history = history
        self._model = create_model(history.setup)
        self._step_interval_seconds = step_interval_seconds
        self._scheme = "https" if ca_file else "http"
        tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else True
        # No connection is reused: a transport error then always concerns the request's lifetime.
        self._http = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {api_key}"},
            connector=aiohttp.TCPConnector(limit=0, force_close=True, ssl=tls_context),
            timeout=aiohttp.ClientTimeout(total=STALL_TIMEOUT_SECONDS),
            read_bufsize=1 << 20,
        )

    async def close(self) -> None:
        await self._http.close()

    async def send_completion(
        self,
        completion: Completion,
        resume_token: str | None = None,
        cancel_after_token_count: int | None = None,
    ) -> str | None:
        """Fill in and record `completion`. Return the last resume token."""
        body: dict[str, Any] = {
            "prompt": completion.prompt,
            "max_tokens": completion.max_tokens,
            "stream": completion.is_stream,
            **({} if completion.is_seed_omitted else {"seed": completion.seed}),
            **self._model.get_request_fields(completion),
        }
        body |= self._get_model_field(completion.model)
        for name in ("weight_version", "min_weight_version"):
            if (version := getattr(completion, name)) is not None:
                body[name] = version
        if resume_token is not None:
            body["resume"] = {
                "resume_token": resume_token,
                "token_ids": completion.resumed_token_ids,
            }
        silent_token_count = 1 if completion.is_stream else 2 * completion.max_tokens
        timeout = aiohttp.ClientTimeout(
            sock_connect=CONNECT_TIMEOUT_SECONDS,
            sock_read=STALL_TIMEOUT_SECONDS + silent_token_count * self._step_interval_seconds,
        )
        parser = _ResponseParser(completion, resume_token)
        completion.start = get_time()
        try:
            async with self._http.post(
                f"{self._scheme}://{completion.address}/v1/completions",
                json=body,
                headers={SESSION_HEADER: completion.session_id} if completion.session_id else {},
                timeout=timeout,
            ) as response:
                completion.status = response.status
                if response.content_type == "text/event-stream":
                    await self._read_stream(response, parser, cancel_after_token_count)
                else:
                    parser.add_event(await response.read())
                    parser.finish_response()
        except TimeoutError as error:
            completion.outcome, completion.detail = "timeout", repr(error)
        except (aiohttp.ClientError, OSError) as error:
            completion.outcome, completion.detail = "disconnected", repr(error)[:200]
        except (ValueError, LookupError, TypeError) as error:
            completion.outcome, completion.detail = "malformed", repr(error)[:200]
        finally:
            completion.end = get_time()
            self._history.add_record(completion)
        return parser.resume_token

    def _get_model_field(self, model: str | None = None) -> dict[str, str]:
        history = self._history
        return {"model": model or history.setup.model} if history.has_named_models else {}

    async def _read_stream(
        self,
        response: aiohttp.ClientResponse,
        parser: "_ResponseParser",
        cancel_after_token_count: int | None,
    ) -> None:
        async for line in response.content:
            if not line.startswith(b"data:") or (data := line[5:].strip()) == b"[DONE]":
                continue
            self.streamed_token_count += parser.add_event(data)
            token_count = len(parser.completion.token_ids)
            if cancel_after_token_count is not None and token_count >= cancel_after_token_count:
                response.close()
                return
        parser.finish_response()

    async def create_session(self, address: str) -> Session | None:
        start, url = get_time(), f"{self._scheme}://{address}/v1/sessions"
        try:
            async with self._http.post(url, json=self._get_model_field() or None) as response:
                if not response.ok:
                    return None
                body = await response.json()
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            return None
        except (aiohttp.ClientError, OSError):
            self._history.add_record(LostSession(start=start, end=get_time()))
            return None
        session = Session(
            session_id=body["session_id"],
            version=body["weight_version"],
            digest=body.get("weight_digest"),
            start=start,
            end=get_time(),
        )
        self._history.add_record(session)
        return session

    async def delete_session(self, address: str, session_id: str) -> bool:
        deletion = SessionDeletion(
            session_id=session_id, is_acknowledged=False, start=get_time(), end=0.0
        )
        url = f"{self._scheme}://{address}/v1/sessions/{session_id}"
        try:
            async with self._http.delete(url) as response:
                deletion.is_acknowledged = response.ok
                deletion.was_expired = response.status == 410
        except (aiohttp.ClientError, OSError):
            deletion.is_acknowledged = False
        finally:
            deletion.end = get_time()
            self._history.add_record(deletion)
        return deletion.is_acknowledged


class _ResponseParser:
    """Folds a response body, or the events of a stream, into a `Completion`."""

    def __init__(self, completion: Completion, resume_token: str | None) -> None:
        self.completion = completion
        self.resume_token = resume_token
        self._is_finished = False
        self._previous_time: float | None = None

    def add_event(self, data: bytes) -> int:
        """Return the event's token count."""
        completion, event, now = self.completion, msgspec.json.decode(data), get_time()
        if self._is_finished or completion.error_code is not None:
            raise ValueError(f"event {data[:100]!r} follows the end of the output")
        if "error" in event:
            completion.error_code = event["error"]["code"]
            completion.detail = event["error"]["message"]
            return 0
        if completion.status != 200:
            raise ValueError(f"status={completion.status} has no error object")
        label = (event["weight_version"], event["weight_digest"])
        if label not in completion.labels:
            completion.labels.append(label)
        if (model := event["weight_model"]) not in completion.reported_models:
            completion.reported_models.append(model)
        base_label = tuple(event.get(f"base_weight_{n}") for n in ("model", "version", "digest"))
        if self._previous_time is not None and any(base_label) != bool(completion.base_labels):
            raise ValueError("only some events of the output name a base")
        if any(base_label) and base_label not in completion.base_labels:
            completion.base_labels.append(base_label)
        if event.get("seed") not in completion.reported_seeds:
            completion.reported_seeds.append(event.get("seed"))
        choice = event["choices"][0]
        completion.logprobs += (choice.get("logprobs") or {}).get("token_logprobs", [])
        completion.token_ids += choice["token_ids"]
        self._is_finished = choice["finish_reason"] is not None
        if completion.is_stream:
            self.resume_token = event["resume_token"]
        if self._previous_time is None:
            completion.first_token_time = now
        else:
            completion.max_gap_seconds = max(completion.max_gap_seconds, now - self._previous_time)
        self._previous_time = completion.last_token_time = now
        return len(choice["token_ids"])

    def finish_response(self) -> None:
        if self.completion.error_code is not None:
            self.completion.outcome = "error"
        elif self._is_finished:
            self.completion.outcome = "finished"
        else:
            raise ValueError("the response ended cleanly without finish_reason or error")
