"""The protocol between a gateway and a worker: one WebSocket that multiplexes every request.

Each try of a request on a worker is an attempt with its own number, so a late message of an
abandoned attempt can never add a token to the output. The worker answers every frame with a `Load`;
an empty one is a ping.
"""

from typing import Any

import msgspec

from weightcast.engines.interface import GenerationRequest, PromptDetails, TopLogprobs

LINK_PATH = "/internal/link"


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Start(_Message):
    attempt_id: int
    request: GenerationRequest
    is_streamed: bool
    stream_interval_seconds: float  # For every streamed attempt of this link, from now on.
    wait_seconds: float = 0.0  # Since its last token; 0 until every holder has refused it once.


class SetInterval(_Message):
    stream_interval_seconds: float  # As in `Start`.


class Probe(_Message):
    """Asks which version a new request would get. The answer is `Admitted` or `Failed`."""

    attempt_id: int


class Cancel(_Message):
    attempt_id: int


class Admitted(_Message):
    attempt_id: int
    version: int
    digest: str
    engine_parameters: dict[str, Any]
    cluster_id: str  # Whose log has `version`.
    has_named_models: bool = False


class PromptDescribed(_Message):
    attempt_id: int
    details: PromptDetails


class Tokens(_Message):
    """`finish_reason` travels with the last tokens, so a stopped output is never resumed."""

    attempt_id: int
    token_ids: list[int]
    text: str
    logprobs: list[float] | None
    finish_reason: str | None
    prompt_token_count: int
    top_logprobs: list[TopLogprobs] = []
    routed_experts: bytes = b""  # Of the whole sequence, beside `finish_reason`.
    can_resume: bool = True  # Whether another worker can continue after these tokens.
    tool_call_format: str = ""  # Beside `finish_reason`.


class Failed(_Message):
    attempt_id: int
    code: str
    message: str
    is_invalid: bool = False


class Load(_Message):
    active_count: int  # Of the whole worker, from every gateway.
    received_frame_count: int  # Proves that the other direction works too.
    uptime_seconds: float  # Shows whether the worker has outlasted the loss of an earlier link.


GatewayMessage = Start | SetInterval | Probe | Cancel
WorkerMessage = Admitted | PromptDescribed | Tokens | Failed | Load

gateway_frame_decoder = msgspec.msgpack.Decoder(list[GatewayMessage])
worker_frame_decoder = msgspec.msgpack.Decoder(list[WorkerMessage])
