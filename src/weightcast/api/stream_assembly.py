"""Joins streamed events into the response body that an unstreamed request would have had."""

from collections.abc import Iterable
from typing import Any

from weightcast.errors import InvalidRequestError

JsonObject = dict[str, Any]


def assemble_stream(events: Iterable[JsonObject]) -> JsonObject:
    """Join the events of one request, across resumptions too, into a response body for the audit.

    If the last event is an error, it is the result. Raises InvalidRequestError if the events mix
    versions or seeds, or repeat or omit a token.
    """
    response: JsonObject = {}
    parts_by_index: dict[int, list[JsonObject]] = {}
    next_token_indexes: dict[int, int] = {}
    last_event: JsonObject = {}
    for last_event in events:
        if "error" in last_event:
            continue
        response = response or dict(last_event)
        for name in ("weight_version", "weight_digest"):
            _check_field(last_event, name, response[name])
        if "seed" in response and "seed" in last_event:  # Release 0.1 returned none.
            _check_field(last_event, "seed", response["seed"])
        response |= _select_fields(last_event, "resume_token", "usage", "worker_id")
        for choice in last_event["choices"]:
            index, token_index = choice.get("index", 0), last_event["first_token_index"]
            _check_field(
                last_event, "first_token_index", next_token_indexes.get(index, token_index)
            )
            next_token_indexes[index] = token_index + len(choice["token_ids"])
            parts_by_index.setdefault(index, []).append(choice)
    if "error" in last_event:
        return last_event
    if not response:
        raise InvalidRequestError("the stream has no events")
    if response["object"] != "text_completion":
        response["object"] = "chat.completion"
    choices = [_join_choice(parts_by_index[index]) for index in sorted(parts_by_index)]
    return response | {"choices": choices}


def _select_fields(fields: JsonObject, *names: str) -> JsonObject:
    return {name: fields[name] for name in names if name in fields}


def _check_field(event: JsonObject, name: str, expected: object) -> None:
    if event[name] != expected:
        raise InvalidRequestError(
            f"the events are not one output: {name}={event[name]}, expected {expected}"
        )


def _join_choice(parts: list[JsonObject]) -> JsonObject:
    logprobs: dict[str, list[Any]] = {}
    for part in parts:
        for name, values in (part["logprobs"] or {}).items():
            logprobs.setdefault(name, []).extend(values or ())
    choice = parts[0] | {
        "token_ids": [token_id for part in parts for token_id in part["token_ids"]],
        "logprobs": logprobs or None,
        "finish_reason": parts[-1]["finish_reason"],
        **_select_fields(parts[-1], "resume_token", "worker_id"),
    }
    if choice.pop("delta", None) is None:
        return choice | {"text": "".join(part["text"] for part in parts)}
    deltas = [part["delta"] for part in parts]
    content = "".join(delta["content"] for delta in deltas)
    message: JsonObject = {"role": "assistant", "content": content}
    if tool_calls := [call for delta in deltas for call in delta.get("tool_calls") or ()]:
        message |= {"content": content or None, "tool_calls": tool_calls}
    return choice | {"message": message}
