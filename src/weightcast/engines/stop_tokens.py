"""Special tokens in stop strings. An output's text omits them, so they are matched by ID."""

from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from weightcast.errors import InvalidRequestError, InvalidWeightsError
from weightcast.format.model_files import decode_configuration

SpecialTokens = Mapping[str, int]  # Token IDs by text.

_TOKENIZER_FILE_NAMES = ("tokenizer.json", "tokenizer_config.json")


class _AddedToken(msgspec.Struct):
    content: str
    id: int = 0
    special: bool = False


class _TokenizerFile(msgspec.Struct):
    added_tokens: list[_AddedToken] = []  # Of tokenizer.json.
    added_tokens_decoder: dict[int, _AddedToken] = {}  # Of tokenizer_config.json.


def read_special_tokens(directory: Path) -> SpecialTokens:
    """Return those that the directory's tokenizer files declare. This blocks."""
    tokens: dict[int, _AddedToken] = {}
    for path in filter(Path.is_file, map(directory.joinpath, _TOKENIZER_FILE_NAMES)):
        try:
            content = msgspec.json.decode(data := path.read_bytes(), type=_TokenizerFile)
        except msgspec.ValidationError as error:
            raise InvalidWeightsError(f"cannot read {path.name}: {error}") from error
        except msgspec.DecodeError:  # Python's json also writes Infinity, as for model_max_length.
            content = msgspec.convert(
                decode_configuration(data, path.name), _TokenizerFile, str_keys=True
            )
        tokens |= {token.id: token for token in content.added_tokens} | content.added_tokens_decoder
    return {token.content: token_id for token_id, token in tokens.items() if token.special}


def may_overlap_special_token(stop_text: str, special_tokens: SpecialTokens) -> bool:
    """Return False if no occurrence of `stop_text` can include a part of a special token."""
    head, tail = stop_text[:-1], stop_text[1:]
    return any(stop_text in x or x[:1] in tail or x[-1:] in head for x in special_tokens)


def list_stop_token_ids(stop_texts: Iterable[str], special_tokens: SpecialTokens) -> list[int]:
    """Return the IDs of the stop strings that are special tokens. Raise if one has more text."""
    token_ids = []
    for stop_text in stop_texts:
        if stop_text in special_tokens:
            token_ids.append(special_tokens[stop_text])
        elif token := next((text for text in special_tokens if text and text in stop_text), None):
            raise InvalidRequestError(
                f"stop={stop_text!r} cannot match, because an output's text omits the special "
                f"token {token!r}: pass that token as a stop string of its own"
            )
    return token_ids
