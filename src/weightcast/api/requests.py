"""Validation of OpenAI completion and chat completion request bodies."""

import re
import secrets
import time
from typing import Annotated, Any, Self

import msgspec

from weightcast.api.token_format import TokenFields, decode_token
from weightcast.config import DEFAULT_MODEL, MIB
from weightcast.engines.chat import join_content
from weightcast.engines.fields import CHAT_TEMPLATE_FIELDS, list_effective_fields, refuse_fields
from weightcast.engines.interface import GenerationRequest
from weightcast.errors import ConfigurationError, InvalidRequestError
from weightcast.log.registry import check_tag_name

MAX_BODY_BYTES = 16 * MIB
MAX_TOKEN_COUNT = 1 << 20  # The token IDs of a resumed request then fit in MAX_BODY_BYTES.
MAX_SAMPLE_COUNT = 1024
MAX_GROUP_TOKEN_COUNT = 1 << 24
MAX_GROUP_INPUT_BYTES = 128 * MIB  # Each sample sends the inputs to its worker.
MAX_MODEL_NAME_LENGTH = 256
MAX_NESTING_DEPTH = 64
# Arrays, objects and keys. Decoding millions of them stalls a worker until gateways give it up.
MAX_NODE_COUNT = 1 << 19
MAX_GROUP_NODE_COUNT = 1 << 21
DEFAULT_COMPLETION_MAX_TOKENS = 16
DEFAULT_CHAT_MAX_TOKENS = 256
MIN_VERSION_TIMEOUT_SECONDS = 60.0
RANDOM_SEED_BITS = 31  # Exact in every JSON parser, and a valid seed on every external server.

TokenId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
_TokenCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_TOKEN_COUNT)]
_Version = Annotated[int, msgspec.Meta(ge=1, le=(1 << 63) - 1)]
_ModelName = Annotated[str, msgspec.Meta(max_length=MAX_MODEL_NAME_LENGTH)]
_VERSION_FIELDS = ("weight_version", "min_weight_version")
_JSON_STRING_PATTERN = re.compile(rb'"[^"\\]*+(?:\\.[^"\\]*+)*+"?', re.DOTALL)
_canonical_encoder = msgspec.msgpack.Encoder(order="sorted")


class Resume(msgspec.Struct, frozen=True):
    resume_token: str
    token_ids: list[TokenId]
    index: int | None = None  # Of the choice. The default is the position in `resume`.


class VersionConstraint(msgspec.Struct, frozen=True):
    """The fields with which a request or a session selects its version."""

    weight_version: _Version | None = None
    min_weight_version: Annotated[int, msgspec.Meta(ge=0)] | None = None
    # By field: the tag that the body has in place of a number. A gateway replaces it with one.
    tag_names: dict[str, str] = {}

    @classmethod
    def from_body(cls, body: dict[str, Any]) -> Self:
        tag_names = {name: body[name] for name in _VERSION_FIELDS if type(body.get(name)) is str}
        for field, tag_name in tag_names.items():
            try:
                check_tag_name(tag_name)
            except ConfigurationError as error:
                raise InvalidRequestError(f"{field} is not an integer, and {error}") from error
        try:
            fields = body | dict.fromkeys(tag_names) | {"tag_names": tag_names}
            constraint = msgspec.convert(fields, cls)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"invalid request: {error}") from error
        if constraint.weight_version:
            constraint.check_pinned_version(constraint.weight_version, "weight_version")
        return constraint

    @property
    def is_evaluation(self) -> bool:
        return self.weight_version is not None or "weight_version" in self.tag_names

    def replace_tags(self, versions: dict[str, int]) -> Self:
        """`versions` has the number for each field of `tag_names`."""
        return self.from_body(msgspec.structs.asdict(self) | versions)

    def describe_conflict(self, version: int) -> str:
        """Return the field that excludes `version`, or an empty string."""
        if self.weight_version not in (None, version):
            return f"weight_version={self.weight_version}"
        if version < (self.min_weight_version or 0):
            return f"min_weight_version={self.min_weight_version}"
        return ""

    def check_pinned_version(self, version: int, source: str) -> None:
        if conflict := self.describe_conflict(version):
            raise InvalidRequestError(f"{source} pins version {version}, which {conflict} excludes")


class SessionRequest(VersionConstraint, frozen=True):
    # The default, and the maximum, is the cluster's `max_pin_seconds`.
    lifetime_seconds: Annotated[float, msgspec.Meta(gt=0)] | None = None


class CompletionRequest(msgspec.Struct, frozen=True, kw_only=True):
    """A validated request, or one of its samples."""

    prompt: str | list[int]
    max_tokens: int  # Includes the tokens in `resume`.
    seed: int = 0
    parameters: dict[str, Any] = {}  # Every field that only the engine interprets.
    resumes: dict[int, Resume] = {}  # By the index of each choice that continues.
    is_streamed: bool = False
    includes_usage_event: bool = False
    created_unix_seconds: int = 0  # A resumption keeps that of the first request.
    sample_count: int = 1
    sample_index: int = 0  # Its `seed` is the request's plus this.
    group_id: str = ""  # Empty for a single sample.
    needs_prompt_details: bool = False
    constraint: VersionConstraint = VersionConstraint()
    requested_model: str = ""  # The body's `model`, if any.
    model: str = DEFAULT_MODEL  # The one that serves it. A server resolves `requested_model`.

    @property
    def resume(self) -> Resume | None:
        return self.resumes.get(self.sample_index)

    @property
    def has_substitute_model(self) -> bool:
        """That is permitted only while the cluster has no named model."""
        return self.requested_model not in ("", self.model)

    @property
    def has_unresolved_tags(self) -> bool:
        """A resume token decides the version, also if the tag has moved since."""
        return bool(self.constraint.tag_names) and not self.resumes

    @property
    def is_chat(self) -> bool:
        return "messages" in self.parameters

    def select_sample(self, index: int) -> Self:
        if index == self.sample_index:
            return self
        seed = (self.seed - self.sample_index + index) % (1 << 64)
        return msgspec.structs.replace(self, seed=seed, sample_index=index)

    def split_samples(self) -> list[Self]:
        """Return the samples to generate. Only the first asks for the prompt's details."""
        if self.sample_count == 1:
            return [self]
        first_index, *other_indexes = sorted(self.resumes) or range(self.sample_count)
        other = msgspec.structs.replace(self, needs_prompt_details=False)
        return [self.select_sample(first_index), *map(other.select_sample, other_indexes)]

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
        models = () if self.model == DEFAULT_MODEL else (self.model,)
        return _canonical_encoder.encode((self.prompt, self.seed, self.parameters, *models))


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
    model: _ModelName | None = None
    n: Annotated[int, msgspec.Meta(ge=1, le=MAX_SAMPLE_COUNT)] | None = None
    return_token_ids: bool | None = None
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    resume: Resume | Annotated[list[Resume], msgspec.Meta(min_length=1)] | None = None


# An engine with a chat template reads `messages` from the parameters, which resume tokens bind.
_NON_ENGINE_FIELDS = frozenset(_Body.__struct_fields__) - {"messages", "return_token_ids"}
_NON_ENGINE_FIELDS |= set(_VERSION_FIELDS)
_NESTED_FIELDS = {
    "resume": Resume.__struct_fields__,
    "stream_options": _StreamOptions.__struct_fields__,
}


def decode_request_body(data: bytes) -> dict[str, Any]:
    if len(data) > MAX_NODE_COUNT and _count_json_nodes(data) > MAX_NODE_COUNT:
        _check_node_count(_count_json_nodes(_JSON_STRING_PATTERN.sub(b"", data)))
    try:
        return msgspec.json.decode(data, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"the request body is not a JSON object: {error}") from error


def _count_json_nodes(data: bytes) -> int:
    return data.count(b"[") + data.count(b"{") + data.count(b":")


def _check_node_count(node_count: int, sample_count: int = 1) -> None:
    if node_count > MAX_NODE_COUNT:
        raise InvalidRequestError(
            f"the request has {node_count} arrays, objects and keys; the limit is {MAX_NODE_COUNT}"
        )
    if sample_count * node_count > MAX_GROUP_NODE_COUNT:
        raise InvalidRequestError(
            f"n={sample_count} times the {node_count} arrays, objects and keys of the parameters "
            f"exceeds the limit of {MAX_GROUP_NODE_COUNT}"
        )


def parse_completion_request(
    body: dict[str, Any], *, is_chat: bool | None = None
) -> CompletionRequest:
    """Validate `body`. If `is_chat` is None, a body with `messages` is a chat request."""
    try:
        fields = msgspec.convert(body, _Body)
    except msgspec.ValidationError as error:
        hint = "; to score a prompt, send max_tokens=1 with prompt_logprobs=0"
        message = f"invalid request: {error}" + hint * (body.get("max_tokens") == 0)
        raise InvalidRequestError(message) from error
    if is_chat is None:
        is_chat = fields.messages is not None
    sample_count = fields.n or 1
    resumes = _index_resumes(fields.resume, sample_count)
    first_index = min(resumes, default=0)
    token = _decode_unverified_token(resumes.get(first_index))
    seed = _select_seed(fields, token, first_index)
    if not -(1 << 63) <= seed < 1 << 64:
        raise InvalidRequestError(f"seed={seed} does not fit in 8 bytes")
    default_max_tokens = DEFAULT_CHAT_MAX_TOKENS if is_chat else DEFAULT_COMPLETION_MAX_TOKENS
    max_tokens = fields.max_completion_tokens or fields.max_tokens or default_max_tokens
    for resume in resumes.values():
        if len(resume.token_ids) > max_tokens:
            raise InvalidRequestError(
                f"resume.token_ids has {len(resume.token_ids)} tokens, more than {max_tokens=}"
            )
    if sample_count * max_tokens > MAX_GROUP_TOKEN_COUNT:
        raise InvalidRequestError(
            f"n={sample_count} times {max_tokens=} exceeds the limit of {MAX_GROUP_TOKEN_COUNT}"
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
        resumes=resumes,
        is_streamed=bool(fields.stream),
        includes_usage_event=bool(fields.stream_options and fields.stream_options.include_usage),
        created_unix_seconds=(token and token.created_unix_seconds) or int(time.time()),
        sample_count=sample_count,
        group_id=secrets.token_hex(12) if sample_count > 1 else "",
        needs_prompt_details=fields.return_token_ids or body.get("prompt_logprobs") is not None,
        constraint=VersionConstraint.from_body(body),
        requested_model=fields.model or "",
    )
    _check_encodable(request)
    return request


def parse_tokenize_request(body: dict[str, Any]) -> CompletionRequest:
    """Return a request for no tokens, with the details of its prompt."""
    applied_names = {"add_special_tokens", "messages", "model", "prompt", *CHAT_TEMPLATE_FIELDS}
    applied_names.update(_VERSION_FIELDS)
    names = [
        name for name in set(list_effective_fields(body)) - applied_names if body[name] is not False
    ]
    refuse_fields(sorted(names), "POST /tokenize")
    fields = {name: body[name] for name in body.keys() & applied_names}
    request = parse_completion_request(fields | {"tool_choice": "none"})
    return msgspec.structs.replace(request, max_tokens=0, needs_prompt_details=True)


def parse_session_request(body: dict[str, Any]) -> SessionRequest:
    unapplied_names = body.keys() - {"model", "lifetime_seconds", *_VERSION_FIELDS}
    refuse_fields(sorted(n for n in unapplied_names if body[n] is not None), "POST /v1/sessions")
    return SessionRequest.from_body(body)


def parse_requested_model(body: dict[str, Any]) -> str:
    """Return the `model` of a session's request, or an empty string."""
    try:
        return str(msgspec.convert(body.get("model"), _ModelName | None) or "")
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid request: {error} - at `$.model`") from error


def _index_resumes(resume: Resume | list[Resume] | None, sample_count: int) -> dict[int, Resume]:
    resumes: dict[int, Resume] = {}
    for position, item in enumerate([resume] if isinstance(resume, Resume) else resume or ()):
        index = position if item.index is None else item.index
        if index in resumes or not 0 <= index < sample_count:
            raise InvalidRequestError(
                f"resume has {index=}, which is repeated or is no choice of n={sample_count}"
            )
        resumes[index] = item
    return resumes


def _decode_unverified_token(resume: Resume | None) -> TokenFields | None:
    """A server refuses a malformed token when it verifies it. An audit needs none."""
    try:
        return decode_token(resume.resume_token)[0] if resume else None
    except InvalidRequestError:
        return None


def _select_seed(fields: _Body, token: TokenFields | None, sample_index: int) -> int:
    if fields.seed is not None:
        return fields.seed
    if token is not None:
        return (token.seed - sample_index) % (1 << 64)
    # Not `random`: every process of a learner that uses `Client` may have seeded it equally.
    return secrets.randbits(RANDOM_SEED_BITS)


def check_nested_fields(body: dict[str, Any]) -> None:
    """Refuse what parsing a valid `body` drops. The engine checks `parameters` itself."""
    names = [
        f"{parent}.{name}"
        for parent, known_names in _NESTED_FIELDS.items()
        if (nested := body.get(parent))
        for item in (nested if isinstance(nested, list) else [nested])
        for name, value in item.items()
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
    if request.sample_count * input_byte_count > MAX_GROUP_INPUT_BYTES:
        raise InvalidRequestError(
            f"n={request.sample_count} times the {input_byte_count} bytes of the prompt and "
            f"parameters exceeds the limit of {MAX_GROUP_INPUT_BYTES}"
        )
    _check_node_count(_count_nodes(request.parameters, MAX_NESTING_DEPTH), request.sample_count)


def check_remaining_depth(remaining_depth: int) -> None:
    if remaining_depth == 0:
        raise InvalidRequestError(f"a request field is nested over {MAX_NESTING_DEPTH} levels deep")


def _count_nodes(value: dict[str, Any] | list[Any], remaining_depth: int) -> int:
    """Count the arrays, objects and keys, and check their depth."""
    check_remaining_depth(remaining_depth)
    items, key_count = (value.values(), len(value)) if isinstance(value, dict) else (value, 0)
    children = [item for item in items if isinstance(item, (dict, list))]
    return 1 + key_count + sum(_count_nodes(child, remaining_depth - 1) for child in children)
