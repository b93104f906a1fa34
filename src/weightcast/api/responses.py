"""Response bodies and streamed events in the OpenAI format, with the version fields added."""

import secrets
from collections.abc import Iterable
from typing import Any

from weightcast.api.resume_token import ResumeTokenSigner
from weightcast.api.trajectory import TokenBatch, Trajectory
from weightcast.errors import ErrorCode, GenerationError, InvalidRequestError, RequestRefusedError

JsonObject = dict[str, Any]

# How long a client should wait after each refusal. OpenAI clients retry twice, which then outlasts
# a drain and a reload.
RETRY_AFTER_SECONDS: dict[str, int] = {
    ErrorCode.LEASE_EXPIRED: 10,
    ErrorCode.NOT_READY: 10,
    ErrorCode.OVERLOADED: 1,
    ErrorCode.VERSION_LAG_EXCEEDED: 10,
}
ABORT_CODES = (
    ErrorCode.GATEWAY_LOST,
    ErrorCode.INTERNAL_ERROR,
    "not_resumable",
    ErrorCode.PIN_TIMEOUT,
    ErrorCode.SESSION_EXPIRED,
    ErrorCode.VERSION_EVICTED,
    ErrorCode.VERSION_UNAVAILABLE,
    ErrorCode.WORKER_LOST,
)
_CLIENT_ERROR_STATUSES = {
    "invalid_api_key": 401,
    ErrorCode.INVALID_REQUEST: 400,
    "invalid_resume_token": 400,
    "not_found": 404,
    "request_timeout": 408,
    "request_too_large": 413,
}
ERROR_CODES = (*RETRY_AFTER_SECONDS, *ABORT_CODES, *_CLIENT_ERROR_STATUSES)


def create_refusal(message: str, cause_code: str) -> RequestRefusedError:
    """Return the error for a request that was never admitted. It has no code of an abort."""
    is_abort = cause_code in ABORT_CODES
    return RequestRefusedError(message, ErrorCode.NOT_READY if is_abort else cause_code)


def get_error_status(error: GenerationError) -> int:
    if isinstance(error, InvalidRequestError):
        return _CLIENT_ERROR_STATUSES.get(error.code, 400)
    return 503 if isinstance(error, RequestRefusedError) else 410


def format_error(error: GenerationError) -> JsonObject:
    error_type = {503: "refusal", 410: "abort"}.get(
        get_error_status(error), "invalid_request_error"
    )
    return {"error": {"code": error.code, "message": str(error), "type": error_type}}


class ResponseFormatter:
    """Formats one trajectory. Its batches must be passed in order."""

    def __init__(self, trajectory: Trajectory, signing_key: bytes) -> None:
        self._trajectory = trajectory
        self._request = trajectory.request
        self._signer = ResumeTokenSigner(signing_key, trajectory)
        self._id = ("chatcmpl-" if self._request.is_chat else "cmpl-") + secrets.token_hex(12)
        self._is_first_event = True

    def format_response(self, batch: TokenBatch) -> JsonObject:
        choice = self._format_choice(batch)
        if self._request.is_chat:
            choice["message"] = {"role": "assistant", "content": batch.text}
        response = self._format_envelope(batch, [choice], "chat.completion")
        response["usage"] = self._format_usage()
        return response

    def format_event(self, batch: TokenBatch) -> JsonObject:
        choice = self._format_choice(batch)
        if self._request.is_chat:
            choice["delta"] = {"content": batch.text, "token_ids": batch.token_ids}
            if self._is_first_event:
                choice["delta"]["role"] = "assistant"
        self._is_first_event = False
        return self._format_envelope(batch, [choice], "chat.completion.chunk")

    def format_role_event(self, first_token_index: int) -> JsonObject:
        """Return the first event of a chat stream, which has no tokens.

        OpenAI's streaming helper joins each `delta`, but keeps the first event's `token_ids`.
        """
        return self.format_event(TokenBatch(first_token_index, [], "", None, None))

    def format_usage_event(self, finish_reason: str) -> JsonObject:
        batch = TokenBatch(len(self._trajectory.token_ids), [], "", None, finish_reason)
        event = self._format_envelope(batch, [], "chat.completion.chunk")
        event["usage"] = self._format_usage()
        return event

    def _format_envelope(
        self, batch: TokenBatch, choices: list[JsonObject], chat_object_name: str
    ) -> JsonObject:
        pin = self._trajectory.get_pin()
        return {
            "id": self._id,
            "object": chat_object_name if self._request.is_chat else "text_completion",
            "created": self._request.created_unix_seconds,
            "model": self._request.model,
            "choices": choices,
            "seed": self._request.seed,
            "weight_version": pin.version,
            "weight_digest": pin.digest,
            "engine_parameters": self._trajectory.engine_parameters,
            "first_token_index": batch.first_token_index,
            "resume_token": self._signer.sign_batch(batch),
        }

    def _format_choice(self, batch: TokenBatch) -> JsonObject:
        choice = {
            "index": 0,
            "token_ids": batch.token_ids,
            "logprobs": batch.logprobs and self._format_logprobs(batch.token_ids, batch.logprobs),
            "finish_reason": batch.finish_reason,
        }
        if not self._request.is_chat:
            choice["text"] = batch.text
        return choice

    def _format_logprobs(self, token_ids: list[int], logprobs: list[float]) -> JsonObject:
        tokens = [f"token_id:{token_id}" for token_id in token_ids]
        if not self._request.is_chat:
            return {"tokens": tokens, "token_logprobs": logprobs}
        return {
            "content": [
                {"token": token, "logprob": logprob, "bytes": None, "top_logprobs": []}
                for token, logprob in zip(tokens, logprobs, strict=False)
            ]
        }

    def _format_usage(self) -> JsonObject:
        prompt_token_count = self._trajectory.prompt_token_count
        completion_token_count = len(self._trajectory.token_ids)
        return {
            "prompt_tokens": prompt_token_count,
            "completion_tokens": completion_token_count,
            "total_tokens": prompt_token_count + completion_token_count,
        }


def assemble_stream(events: Iterable[JsonObject]) -> JsonObject:
    """Join the events of one output, across resumptions too, into a response body for the audit.

    If the last event is an error, it is the result. Raises InvalidRequestError if the events mix
    versions or seeds, or repeat or omit a token.
    """
    response: JsonObject = {}
    token_ids: list[int] = []
    texts: list[str] = []
    logprobs: dict[str, list[Any]] = {}
    finish_reason = None
    last_event: JsonObject = {}
    for last_event in events:
        if "error" in last_event:
            continue
        response = response or dict(last_event)
        _check_continuation(response, len(token_ids), last_event)
        response |= {key: last_event[key] for key in ("resume_token", "usage") if key in last_event}
        for choice in last_event["choices"]:
            token_ids += choice["token_ids"]
            texts.append(choice["delta"]["content"] if "delta" in choice else choice["text"])
            finish_reason = choice["finish_reason"]
            for name, values in (choice["logprobs"] or {}).items():
                logprobs.setdefault(name, []).extend(values or ())
    if "error" in last_event:
        return last_event
    if not response:
        raise InvalidRequestError("the stream has no events")
    assembled_choice: JsonObject = {
        "index": 0,
        "token_ids": token_ids,
        "logprobs": logprobs or None,
        "finish_reason": finish_reason,
    }
    if response["object"] == "text_completion":
        assembled_choice["text"] = "".join(texts)
    else:
        response["object"] = "chat.completion"
        assembled_choice["message"] = {"role": "assistant", "content": "".join(texts)}
    return response | {"choices": [assembled_choice]}


def _check_continuation(first_event: JsonObject, token_count: int, event: JsonObject) -> None:
    expected_fields = {
        "weight_version": first_event["weight_version"],
        "weight_digest": first_event["weight_digest"],
        "first_token_index": first_event["first_token_index"] + token_count,
    }
    if "seed" in first_event and "seed" in event:  # Release 0.1 returned none.
        expected_fields["seed"] = first_event["seed"]
    for name, expected in expected_fields.items():
        if event[name] != expected:
            raise InvalidRequestError(
                f"the events are not one output: {name}={event[name]}, expected {expected}"
            )
