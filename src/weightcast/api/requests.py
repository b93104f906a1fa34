"""Validation of OpenAI completion and chat completion request bodies."""

import secrets
import time
from typing import Annotated, Any

import msgspec

from weightcast.api.token_format import TokenFields, decode_token
from weightcast.config import MIB
from weightcast.engines.chat import join_content
from weightcast.engines.fields import refuse_fields
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import InvalidRequestError

MAX_BODY_BYTES = 16 * MIB
MAX_TOKEN_COUNT = 1 << 20  # The token IDs of a resumed request then fit in MAX_BODY_BYTES.
MAX_MODEL_NAME_LENGTH = 256
MAX_NESTING_DEPTH = 64
DEFAULT_COMPLETION_MAX_TOKENS = 16
DEFAULT_CHAT_MAX_TOKENS = 256
DEFAULT_MODEL_NAME = "weightcast"
RANDOM_SEED_BITS = 31  # Exact in every JSON parser, and a valid seed on every external server.

TokenId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
_TokenCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_TOKEN_COUNT)]
_canonical_encoder = msgspec.msgpack.Encoder(order="sorted")


class Resume(msgspec.Struct, frozen=True):
    resume_token: str
    token_ids: list[TokenId]


class CompletionRequest(msgspec.Struct, frozen=True, kw_only=True):
    """A validated request."""

    prompt: str | list[int]
    max_tokens: int  # Includes the tokens in `resume`.
    seed: int = 0
    parameters: dict[str, Any] = {}  # Every field that only the engine interprets.
    model: str = DEFAULT_MODEL_NAME
    resume: Resume | None = None
    is_streamed: bool = False
    includes_usage_event: bool = False
    created_unix_seconds: int = 0  # A resumption keeps that of the first request.

    @property
    def is_chat(self) -> bool:
        return "messages" in self.parameters

    def create_generation_request(self) -> GenerationRequest:
        """Return the engine's input for the whole output, ignoring `resume`."""
        return GenerationRequest(
            self.prompt,
            self.max_tokens,
            self.seed,
            self.parameters,
            created_unix_seconds=self.created_unix_seconds,
        )

    def encode_inputs(self) -> bytes:
        """Return a self-delimiting encoding of the fields that determine the output."""
        return _canonical_encoder.encode((self.prompt, self.seed, self.parameters))


class _ContentPart(msgspec.Struct):
    text: str = ""


class _Message(msgspec.Struct):
    role: str
    content: str | list[_ContentPart] | None = None


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class _Body(msgspec.Struct):
    prompt: str | list[Any] | None = None
    messages: Annotated[list[_Message], msgspec.Meta(min_length=1)] | None = None
    max_tokens: _TokenCount | None = None
    max_completion_tokens: _TokenCount | None = None
    seed: int | None = None
    model: Annotated[str, msgspec.Meta(max_length=MAX_MODEL_NAME_LENGTH)] | None = None
    n: int | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    resume: Resume | None = None


# An engine with a chat template reads `messages` from the parameters.
_NON_ENGINE_FIELDS = frozenset(_Body.__struct_fields__) - {"messages"}
_NESTED_FIELDS = {
    "resume": Resume.__struct_fields__,
    "stream_options": _StreamOptions.__struct_fields__,
}


def decode_request_body(data: bytes) -> dict[str, Any]:
    try:
        return msgspec.json.decode(data, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"the request body is not a JSON object: {error}") from error


def parse_completion_request(
    body: dict[str, Any], *, is_chat: bool | None = None
) -> CompletionRequest:
    """Validate `body`. If `is_chat` is None, a body with `messages` is a chat request."""
    try:
        fields = msgspec.convert(body, _Body)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid request: {error}") from error
    if is_chat is None:
        is_chat = fields.messages is not None
    if fields.n not in (None, 1):
        raise InvalidRequestError(
            f"n={fields.n} is not supported: send one request per sample, in one session, "
            "each with its own seed or none"
        )
    token = _decode_unverified_token(fields.resume)
    seed = _select_seed(fields, token)
    if not -(1 << 63) <= seed < 1 << 64:
        raise InvalidRequestError(f"seed={seed} does not fit in 8 bytes")
    default_max_tokens = DEFAULT_CHAT_MAX_TOKENS if is_chat else DEFAULT_COMPLETION_MAX_TOKENS
    max_tokens = fields.max_completion_tokens or fields.max_tokens or default_max_tokens
    if fields.resume is not None and len(fields.resume.token_ids) > max_tokens:
        raise InvalidRequestError(
            f"resume.token_ids has {len(fields.resume.token_ids)} tokens, more than {max_tokens=}"
        )
    request = CompletionRequest(
        prompt=_render_messages(fields, body) if is_chat else _parse_prompt(fields),
        max_tokens=max_tokens,
        seed=seed % (1 << 64),
        parameters={
            name: value
            for name, value in body.items()
            if name not in _NON_ENGINE_FIELDS and value is not None
        },
        model=fields.model or DEFAULT_MODEL_NAME,
        resume=fields.resume,
        is_streamed=bool(fields.stream),
        includes_usage_event=bool(fields.stream_options and fields.stream_options.include_usage),
        created_unix_seconds=(token and token.created_unix_seconds) or int(time.time()),
    )
    _check_encodable(request)
    return request


def _decode_unverified_token(resume: Resume | None) -> TokenFields | None:
    """A server refuses a malformed token when it verifies it. An audit needs none."""
    try:
        return decode_token(resume.resume_token)[0] if resume else None
    except InvalidRequestError:
        return None


def _select_seed(fields: _Body, token: TokenFields | None) -> int:
    if fields.seed is not None:
        return fields.seed
    if token is not None:
        return token.seed
    # Not `random`: every process of a learner that uses `Client` may have seeded it equally.
    return secrets.randbits(RANDOM_SEED_BITS)


def check_nested_fields(body: dict[str, Any]) -> None:
    """Refuse what parsing a valid `body` drops. The engine checks `parameters` itself."""
    names = [
        f"{parent}.{name}"
        for parent, known_names in _NESTED_FIELDS.items()
        for name, value in (body.get(parent) or {}).items()
        if name not in known_names and value is not None and value is not False
    ]
    refuse_fields(names, "the server")


def _parse_prompt(fields: _Body) -> str | list[int]:
    prompt = fields.prompt
    if prompt is None or fields.messages is not None:
        raise InvalidRequestError("a completion request needs `prompt` and takes no `messages`")
    if isinstance(prompt, list) and len(prompt) == 1 and isinstance(prompt[0], str | list):
        prompt = prompt[0]
    if isinstance(prompt, str):
        return prompt
    try:
        token_ids = msgspec.convert(prompt, list[TokenId])
    except msgspec.ValidationError as error:
        raise InvalidRequestError(
            f"`prompt` must be one string or one array of token IDs: {error}"
        ) from error
    if not token_ids:
        raise InvalidRequestError("`prompt` is an empty array; it needs at least one token ID")
    return token_ids


def _render_messages(fields: _Body, body: dict[str, Any]) -> str:
    """Return the prompt for an engine without a chat template."""
    if fields.messages is None or fields.prompt is not None:
        raise InvalidRequestError("a chat request needs `messages` and takes no `prompt`")
    lines = [f"{message['role']}: {join_content(message)}\n" for message in body["messages"]]
    return "".join(lines) + "assistant: "


def _check_encodable(request: CompletionRequest) -> None:
    """Reject a request that would fail on the connection that it shares with other requests."""
    try:
        input_byte_count = len(request.encode_inputs())
    except (OverflowError, TypeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"a request field cannot be encoded: {error}") from error
    if input_byte_count > 2 * MAX_BODY_BYTES:
        raise InvalidRequestError(
            f"the prompt and parameters encode to {input_byte_count} bytes; "
            f"the limit is {2 * MAX_BODY_BYTES}"
        )
    _check_nesting_depth(request.parameters, MAX_NESTING_DEPTH)


def _check_nesting_depth(value: dict[str, Any] | list[Any], remaining_depth: int) -> None:
    if remaining_depth == 0:
        raise InvalidRequestError(f"a request field is nested over {MAX_NESTING_DEPTH} levels deep")
    for item in value.values() if isinstance(value, dict) else value:
        if isinstance(item, dict | list):
            _check_nesting_depth(item, remaining_depth - 1)
