"""Joins streamed events into the response body that an unstreamed request would have had."""

from collections.abc import Collection, Iterable
from typing import Any

from weightcast.errors import InvalidRequestError

JsonObject = dict[str, Any]


# Equal in every event that has them. Release 0.1 returned no seed.
_CONSTANT_FIELDS = (
    *("seed", "system_fingerprint", "weight_model", "engine_parameters"),
    *("base_weight_model", "base_weight_version", "base_weight_digest"),
)


class _ChoiceParts:
    """The consecutive parts of one choice."""

    def __init__(self, first_token_index: int) -> None:
        self.parts: list[JsonObject] = []
        self.next_token_index = first_token_index
        self.response_id: str | None = None  # Of the last part. A resumption has a new one.
        self._constants: JsonObject = {}

    def add_part(self, event: JsonObject, choice: JsonObject) -> None:
        _check_field(event, "first_token_index", self.next_token_index)
        if "first_token_index" in choice:
            _check_field(choice, "first_token_index", self.next_token_index)
        _check_constants(choice, self._constants, "seed", "prompt_token_ids")
        if (delta := choice.get("delta") or {}).get("token_ids") is not None:
            _check_field(delta, "token_ids", choice["token_ids"])
        finish_reason = self.parts[-1].get("finish_reason") if self.parts else None
        # A resumption with a larger `max_tokens` continues after `length`.
        is_resumed = event.get("id") != self.response_id
        is_continuation = is_resumed and (finish_reason == "length" or not choice["token_ids"])
        if finish_reason and not is_continuation:
            raise _create_error(f"an event follows {finish_reason=}")
        self.parts.append(choice)
        self.next_token_index += len(choice["token_ids"])
        self.response_id = event.get("id")


def assemble_stream(events: Iterable[JsonObject]) -> JsonObject:
    """Join the events of one request, across resumptions too, into a response body for the audit.

    If the last event is an error, it is the result. Raises InvalidRequestError if the events mix
    versions or seeds, contradict each other, or repeat or omit a token. The result has an
    `event_count`, with which the audit detects that the first events are missing.
    """
    response: JsonObject = {}
    choices: dict[int, _ChoiceParts] = {}
    last_event: JsonObject = {}
    event_count = 0
    for last_event in events:
        if "error" in last_event:
            continue
        event_count += 1
        response = response or dict(last_event)
        for name in ("weight_version", "weight_digest"):
            _check_field(last_event, name, response[name])
        _check_constants(last_event, response, *_CONSTANT_FIELDS, "prompt_token_ids")
        response |= _select_fields(last_event, "resume_token", "worker_id")
        for choice in last_event["choices"]:
            if (index := choice.get("index", 0)) not in choices:
                choices[index] = _ChoiceParts(last_event["first_token_index"])
            choices[index].add_part(last_event, choice)
        response.pop("usage", None)  # It would not count the tokens of a later resumption.
        if last_event.get("usage"):
            _check_usage(last_event, choices.values())
            response["usage"] = last_event["usage"]
    if "error" in last_event:
        return last_event
    if not response:
        raise InvalidRequestError("the stream has no events")
    if response["object"] != "text_completion":
        response["object"] = "chat.completion"
    joined_choices = [_join_choice(choices[index].parts) for index in sorted(choices)]
    return response | {"choices": joined_choices, "event_count": event_count}


def _select_fields(fields: JsonObject, *names: str) -> JsonObject:
    return {name: fields[name] for name in names if name in fields}


def _create_error(cause: str) -> InvalidRequestError:
    return InvalidRequestError(f"the events are not one output: {cause}")


def _check_field(event: JsonObject, name: str, expected: object) -> None:
    if event[name] != expected:
        raise _create_error(f"{name}={event[name]!s:.200}, expected {expected!s:.200}")


def _check_constants(event: JsonObject, constants: JsonObject, *names: str) -> None:
    """Add to `constants` the first value of each field, and compare the later ones with it."""
    for name in names:
        if event.get(name) is not None:
            if constants.get(name) is None:
                constants[name] = event[name]
            _check_field(event, name, constants[name])


def _check_usage(event: JsonObject, choices: Collection[_ChoiceParts]) -> None:
    """A usage event counts the choices of its own response, with their resumed tokens."""
    token_counts = (
        item.next_token_index for item in choices if item.response_id == event.get("id")
    )
    _check_field(event["usage"], "completion_tokens", sum(token_counts))


def _join_choice(parts: list[JsonObject]) -> JsonObject:
    logprobs: dict[str, list[Any]] = {}
    for part in parts:
        for name, values in (part.get("logprobs") or {}).items():
            logprobs.setdefault(name, []).extend(values or ())
    choice = parts[0] | {
        "token_ids": [token_id for part in parts for token_id in part["token_ids"]],
        "logprobs": logprobs or None,
        "finish_reason": parts[-1].get("finish_reason"),
        **_select_fields(parts[-1], "resume_token", "worker_id", "routed_experts"),
    }
    if choice.pop("delta", None) is None:
        return choice | {"text": "".join(part["text"] for part in parts)}
    deltas = [part["delta"] for part in parts]
    content = "".join(delta.get("content") or "" for delta in deltas)
    message: JsonObject = {"role": "assistant", "content": content}
    if tool_calls := [call for delta in deltas for call in delta.get("tool_calls") or ()]:
        message |= {"content": content or None, "tool_calls": tool_calls}
    return choice | {"message": message}
