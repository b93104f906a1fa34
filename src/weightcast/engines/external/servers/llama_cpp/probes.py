"""Learns from one-token requests what llama.cpp reports on no route."""

import asyncio
import hashlib
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerClient
from weightcast.engines.external.server_api import TokenizeReply
from weightcast.engines.external.servers.llama_cpp.grammars import check_grammar_syntax
from weightcast.errors import InvalidRequestError

# The server parses every output as a chat message. Its default parser fails on invalid UTF-8.
EMPTY_CHAT_PARSER = '{"parsers": [{"type": "epsilon"}], "rules": {}, "root": 0}'
_MAX_CHECKED_GRAMMAR_COUNT = 4096


class _Bias(msgspec.Struct):
    token: int


class _Settings(msgspec.Struct):
    logit_bias: list[_Bias] = []


class _Reply(msgspec.Struct):
    content: str
    generation_settings: _Settings = msgspec.field(default_factory=_Settings)


class ServerProbes:
    def __init__(self, client: ServerClient) -> None:
        self._client = client
        self._grammar_digests: set[bytes] = set()
        self._eos_texts: dict[int, str] | None = None

    async def check_grammar(self, prompt_ids: list[int], name: str, value: Any) -> None:
        """Require that the field `name` constrains the output.

        The server silently drops a grammar that it cannot parse. No grammar permits the NUL token.
        """
        digest = hashlib.sha256(msgspec.json.encode([name, value])).digest()
        if digest in self._grammar_digests:
            return
        await asyncio.to_thread(check_grammar_syntax, name, value)  # It can have 16 MiB.
        token_ids = (await self._client.post("/tokenize", {"content": "\0"}, TokenizeReply)).tokens
        biases = [[token_id, 1e6] for token_id in token_ids[-1:]]
        reply = await self._sample_token(prompt_ids, {name: value, "logit_bias": biases})
        if reply.content == "\0":
            raise InvalidRequestError(
                f"llama.cpp cannot parse the grammar of {name!r}. It needs a `root` rule, defined "
                "rules and no left recursion, and has no classes such as \\d: write [0-9]"
            )
        if len(self._grammar_digests) >= _MAX_CHECKED_GRAMMAR_COUNT:
            self._grammar_digests.pop()
        self._grammar_digests.add(digest)

    async def read_eos_texts(self, prompt_ids: list[int]) -> dict[int, str]:
        """Return the text of each token that ends an output, by its ID."""
        if self._eos_texts is None:
            reply = await self._sample_token(prompt_ids, {"ignore_eos": True})  # It biases them.
            self._eos_texts = {
                bias.token: await self._detokenize(bias.token)
                for bias in reply.generation_settings.logit_bias
            }
        return self._eos_texts

    async def _detokenize(self, token_id: int) -> str:
        return (await self._client.post("/detokenize", {"tokens": [token_id]}, _Reply)).content

    async def _sample_token(self, prompt_ids: list[int], fields: dict[str, Any]) -> _Reply:
        body = {"prompt": prompt_ids[:1], "n_predict": 1, "temperature": 0, **fields}
        body["chat_parser"] = EMPTY_CHAT_PARSER
        return await self._client.post("/completion", body, _Reply, has_timeout=False)
