"""Text for operators: escaping for a terminal, and a server's log as text or JSON Lines."""

import functools
import json
import logging
import math
import re
import sys
from contextvars import ContextVar
from datetime import UTC, datetime

from weightcast.config import DEFAULT_MODEL, read_variable
from weightcast.errors import ConfigurationError

LOG_LEVELS = ("debug", "info", "warning", "error")
LOG_FORMATS = ("text", "json")
TEXT_FORMAT = "%(asctime)s %(levelname)s %(name)s %(message)s"

# A task sets it, and the records of the tasks and calls that it starts then name that model.
logged_model = ContextVar("logged_model", default=DEFAULT_MODEL)

_PLACEHOLDER = re.compile(r"%%|(?:(\w+)=)?%[-+ #0-9.]*[a-zA-Z]")


def escape_unprintable(text: str) -> str:
    """Replace control and format characters, newlines included, with Python's escape sequences.

    A terminal executes some of them, so apply this to any text from a peer, a file or metadata.
    """
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() else c.encode("unicode_escape").decode() for c in text)


def escape_lines(text: str) -> str:
    """`escape_unprintable` for a message of several lines."""
    return "\n".join(map(escape_unprintable, text.split("\n")))


@functools.lru_cache(maxsize=512)
def _parse_template(template: str) -> tuple[str, tuple[str | None, ...]]:
    """Return the text before the first placeholder, and the key of each placeholder."""
    matches = [match for match in _PLACEHOLDER.finditer(template) if match[0] != "%%"]
    event = template[: matches[0].start()] if matches else template
    return event.replace("%%", "%").rstrip(": "), tuple(match[1] for match in matches)


def _convert_value(value: object) -> object:
    if isinstance(value, float):
        return round(value, 6) if math.isfinite(value) else str(value)
    return value if value is None or isinstance(value, int) else str(value)


class TextFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return escape_lines(super().format(record))

    def formatMessage(self, record: logging.LogRecord) -> str:
        suffix = "" if (model := logged_model.get()) == DEFAULT_MODEL else f" model={model}"
        return super().formatMessage(record) + suffix


class JsonFormatter(logging.Formatter):
    """Turns each `key=%s` of a message's template into a field.

    The values come from the record's arguments, so a peer's text cannot add or replace a field.
    """

    def format(self, record: logging.LogRecord) -> str:
        message = record.getMessage()
        event, keys = _parse_template(str(record.msg)) if record.args else (message, ())
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "event": event,
            "message": message,
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        for key, value in zip(keys, record.args or (), strict=False):
            if key is not None:
                fields.setdefault(key, _convert_value(value))
        if (model := logged_model.get()) != DEFAULT_MODEL:
            fields.setdefault("model", model)
        return json.dumps(fields)


def _read_choice(variable: str, choices: tuple[str, ...], default: str) -> str:
    value = read_variable(variable) or default
    if value.lower() not in choices:
        raise ConfigurationError(f"{variable}={value!r} is not one of {', '.join(choices)}")
    return value.lower()


def configure_logging() -> None:
    """Apply WEIGHTCAST_LOG_LEVEL and WEIGHTCAST_LOG_FORMAT to the root logger."""
    level = _read_choice("WEIGHTCAST_LOG_LEVEL", LOG_LEVELS, "info")
    default_format = "text" if sys.stderr.isatty() else "json"
    is_json = _read_choice("WEIGHTCAST_LOG_FORMAT", LOG_FORMATS, default_format) == "json"
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter() if is_json else TextFormatter(TEXT_FORMAT))
    logging.basicConfig(level=level.upper(), handlers=[handler])
    logging.captureWarnings(True)
