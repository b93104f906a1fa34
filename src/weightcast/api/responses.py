"""Response bodies and streamed events in the OpenAI format, with the version fields added."""

import base64
import secrets
import textwrap
from collections.abc import Collection, Iterable, Sequence
from itertools import repeat

from weightcast.api.resume_token import ResumeTokenSigner
from weightcast.api.stream_assembly import JsonObject as JsonObject
from weightcast.api.stream_assembly import assemble_stream as assemble_stream
from weightcast.api.trajectory import TokenBatch, Trajectory
from weightcast.config import DEFAULT_MODEL
from weightcast.engines.interface import PromptDetails, TopLogprobs
from weightcast.engines.tool_calls import ToolCall
from weightcast.errors import (
    ErrorCode,
    GenerationError,
    InvalidRequestError,
    ModelNotFoundError,
    RequestRefusedError,
)

# How long a client should wait after each refusal. OpenAI clients retry twice, which then outlasts
# a drain and a reload.
RETRY_AFTER_SECONDS: dict[str, int] = {
    ErrorCode.LEASE_EXPIRED: 10,
    ErrorCode.NOT_READY: 10,
    ErrorCode.NOT_REPLICA_LEADER: 1,
    ErrorCode.OVERLOADED: 1,
    ErrorCode.VERSION_LAG_EXCEEDED: 10,
}
ABORT_CODES = (
    ErrorCode.GATEWAY_LOST,
    ErrorCode.GENERATION_FAILED,
    ErrorCode.INTERNAL_ERROR,
    "not_resumable",
    ErrorCode.PIN_TIMEOUT,
    ErrorCode.SERVER_LOST,
    ErrorCode.SESSION_EXPIRED,
    ErrorCode.VERSION_EVICTED,
    ErrorCode.VERSION_REVOKED,
    ErrorCode.VERSION_UNAVAILABLE,
    ErrorCode.WORKER_LOST,
)
_CLIENT_ERROR_STATUSES = {
    "invalid_api_key": 401,
    ErrorCode.INVALID_REQUEST: 400,
    "invalid_resume_token": 400,
    ErrorCode.MODEL_NOT_FOUND: 404,
    "not_found": 404,
    "request_timeout": 408,
    "request_too_large": 413,
}
_HTTP_ABORT_CODES = ("client_timeout", "memory_limit_exceeded")  # No engine ends with these.
ERROR_CODES = (*RETRY_AFTER_SECONDS, *ABORT_CODES, *_HTTP_ABORT_CODES, *_CLIENT_ERROR_STATUSES)


def create_refusal(message: str, cause_code: str) -> RequestRefusedError:
    """Return the error for a request that was never admitted. It has no code of an abort."""
    is_abort = cause_code in ABORT_CODES
    return RequestRefusedError(message, ErrorCode.NOT_READY if is_abort else cause_code)


def create_model_error(owner: str, name: str, models: Collection[str]) -> ModelNotFoundError:
    names = textwrap.shorten(", ".join(sorted(models)), 300, placeholder=" ...")
    return ModelNotFoundError(f"{owner} has no model {name!r:.300}; its models are {names}")


def create_outdated_name_error(name: str) -> RequestRefusedError:
    return RequestRefusedError(
        f"model={name!r} no longer stands for the default model, because the cluster has just got "
        "another one; repeat the request"
    )


def get_error_status(error: GenerationError) -> int:
    if isinstance(error, InvalidRequestError):
        return _CLIENT_ERROR_STATUSES.get(error.code, 400)
    return 503 if isinstance(error, RequestRefusedError) else 410


def format_error(error: GenerationError) -> JsonObject:
    error_type = {503: "refusal", 410: "abort"}.get(
        get_error_status(error), "invalid_request_error"
    )
    return {"error": {"code": error.code, "message": format_message(error), "type": error_type}}


def format_message(error: GenerationError) -> str:
    """JSON cannot hold the surrogates of a path or a header that is not UTF-8."""
    return str(error).encode(errors="backslashreplace").decode()


def format_fingerprint(version: int, digest: str, model: str = DEFAULT_MODEL) -> str:
    return f"{model}:{version}:{digest}"


def format_token(token_id: int) -> str:
    return f"token_id:{token_id}"


def format_usage(trajectories: Sequence[Trajectory]) -> JsonObject:
    prompt_token_count = trajectories[0].prompt_token_count
    completion_token_count = sum(len(item.token_ids) for item in trajectories)
    return {
        "prompt_tokens": prompt_token_count,
        "completion_tokens": completion_token_count,
        "total_tokens": prompt_token_count + completion_token_count,
    }


def format_tokenization(trajectory: Trajectory) -> JsonObject:
    assert trajectory.prompt_details is not None, "the engine did not describe the prompt"
    token_ids = trajectory.prompt_details.token_ids
    provenance = _format_provenance(trajectory, trajectory.worker_id)
    return {"count": len(token_ids), "tokens": token_ids, **provenance}


def _format_provenance(trajectory: Trajectory, worker_id: str) -> JsonObject:
    pin, model = trajectory.get_pin(), trajectory.request.model
    fields: JsonObject = {
        "system_fingerprint": format_fingerprint(pin.model_version, pin.model_digest, model),
        "weight_model": model,
        "weight_version": pin.model_version,
        "weight_digest": pin.model_digest,
        "worker_id": worker_id,
    }
    if pin.adapter is not None:
        fields["base_weight_model"] = pin.base_model
        fields["base_weight_version"] = pin.version
        fields["base_weight_digest"] = pin.digest
    return fields


def _format_prompt(details: PromptDetails) -> JsonObject:
    """The fields have vLLM's format. A token outside the requested top ones has no rank."""
    if details.logprobs is None:
        return {"prompt_token_ids": details.token_ids}
    positions: list[JsonObject | None] = [None]
    tops: Iterable[TopLogprobs] = details.top_logprobs or repeat({})
    for token_id, logprob, top in zip(details.token_ids[1:], details.logprobs, tops, strict=False):
        position = {str(token_id): {"logprob": logprob, "rank": None}}
        for rank, (top_id, top_logprob) in enumerate(top.items(), 1):
            position[str(top_id)] = {"logprob": top_logprob, "rank": rank}
        positions.append(position)
    return {"prompt_token_ids": details.token_ids, "prompt_logprobs": positions}


def _format_tool_call(call: ToolCall) -> JsonObject:
    return {"id": f"call_{secrets.token_hex(12)}", "type": "function", "function": call._asdict()}


class ResponseFormatter:
    """Formats one trajectory. Its batches must be passed in order."""

    def __init__(self, trajectory: Trajectory, signing_key: bytes, response_id: str = "") -> None:
        self._trajectory = trajectory
        self._request = trajectory.request
        self._group_seed = self._request.select_sample(0).seed
        self._signer = ResumeTokenSigner(signing_key, trajectory)
        self._id = ("chatcmpl-" if self._request.is_chat else "cmpl-") + response_id
        self._is_first_batch = True

    def format_response(self, batch: TokenBatch) -> JsonObject:
        message: JsonObject = {"role": "assistant", "content": batch.text}
        if calls := list(map(_format_tool_call, batch.tool_calls)):
            message |= {"content": batch.text or None, "tool_calls": calls}
        response = self._format_batch(batch, "chat.completion", {"message": message})
        response["usage"] = format_usage([self._trajectory])
        return response

    def format_event(self, batch: TokenBatch) -> JsonObject:
        delta: JsonObject = {"content": batch.text, "token_ids": batch.token_ids}
        if self._is_first_batch:
            delta["role"] = "assistant"
        if batch.tool_calls:
            calls = enumerate(map(_format_tool_call, batch.tool_calls))
            delta["tool_calls"] = [{"index": index, **call} for index, call in calls]
        return self._format_batch(batch, "chat.completion.chunk", {"delta": delta})

    def format_opening_event(self) -> JsonObject:
        token_count = len(self._request.resume.token_ids) if self._request.resume else 0
        worker_id = self._trajectory.worker_id
        return self.format_event(TokenBatch(token_count, [], "", None, None, worker_id))

    def _format_batch(
        self, batch: TokenBatch, chat_object_name: str, chat_fields: JsonObject
    ) -> JsonObject:
        request = self._request
        position = {
            "first_token_index": batch.first_token_index,
            "resume_token": self._signer.sign_batch(batch),
        }
        choice = {
            "index": request.sample_index,
            "token_ids": batch.token_ids,
            "logprobs": batch.logprobs and self._format_logprobs(batch, batch.logprobs),
            "finish_reason": batch.finish_reason,
            **(chat_fields if request.is_chat else {"text": batch.text}),
        }
        if batch.routed_experts:
            choice["routed_experts"] = base64.b64encode(batch.routed_experts).decode()
        if request.sample_count > 1:
            choice |= {"seed": request.seed, "worker_id": batch.worker_id, **position}
        body = {
            "id": self._id,
            "object": chat_object_name if request.is_chat else "text_completion",
            "created": request.created_unix_seconds,
            "model": request.model,
            "choices": [choice],
            "seed": self._group_seed,
            **_format_provenance(self._trajectory, batch.worker_id),
            "engine_parameters": self._trajectory.engine_parameters,
            **position,
        }
        if self._is_first_batch and (details := self._trajectory.prompt_details):
            (body if request.is_chat else choice).update(_format_prompt(details))
        self._is_first_batch = False
        return body

    def _format_logprobs(self, batch: TokenBatch, logprobs: list[float]) -> JsonObject:
        positions = zip(batch.token_ids, logprobs, batch.top_logprobs or repeat({}), strict=False)
        if self._request.is_chat:
            content = [
                _format_chat_logprob(token_id, logprob)
                | {"top_logprobs": [_format_chat_logprob(*item) for item in top.items()]}
                for token_id, logprob, top in positions
            ]
            return {"content": content}
        tokens = list(map(format_token, batch.token_ids))
        top_logprobs = [  # As in OpenAI's format, they include the sampled token.
            {format_token(key): value for key, value in (top | {token_id: logprob}).items()}
            for token_id, logprob, top in positions
        ]
        return {"tokens": tokens, "token_logprobs": logprobs, "top_logprobs": top_logprobs}


def _format_chat_logprob(token_id: int, logprob: float) -> JsonObject:
    return {"token": format_token(token_id), "logprob": logprob, "bytes": None}
