"""Removes credentials from text that goes into errors, logs and `/health`."""

import re

_USER_INFORMATION = re.compile(r"(?<=://)[^/\s]*@")


def redact_url(url: str) -> str:
    """Omit the user and password of a configured URL, even if it is malformed."""
    return re.sub(r"^(\w+://)?.*@", r"\1", url, flags=re.DOTALL)


def redact_urls(text: str) -> str:
    """Omit the user and password of each well-formed URL in `text`."""
    return _USER_INFORMATION.sub("", text)
