"""Learns from one-token requests what llama.cpp reports on no route."""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.llama_cpp_grammars import check_grammar_syntax
from weightcast.engines.external.server_api import TokenizeReply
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
        # Tells a crash of the server from a signal that ended it. The process's owner sets it.
        self.has_server_crashed: Callable[[], Awaitable[bool]] | None = None
        # Of grammars during whose last check a server crashed. The owner keeps it across servers.
        self.suspected_digests: set[bytes] = set()
        self._first_suspected_digest = b""  # Concurrent checks of it count as one crash.
        self._running_checks: dict[asyncio.Future[None], bytes] = {}  # Their grammars' digests.

    async def wait_for_checks(self, timeout_seconds: float) -> None:
        """After a failure of the server, let `check_grammar` refuse the request that caused it."""
        if self._running_checks:
            await asyncio.wait(self._running_checks, timeout=timeout_seconds)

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
        self._running_checks[check := asyncio.get_running_loop().create_future()] = digest
        try:
            reply = await self._sample_token(prompt_ids, {name: value, "logit_bias": biases})
        except ServerError as error:
            if not error.status and await self._was_crashed_by(digest):
                raise InvalidRequestError(
                    f"llama.cpp has crashed twice on the grammar of {name!r}, as on an empty "
                    "range or a recursive `allOf`"
                ) from error
            raise
        finally:
            del self._running_checks[check]
            check.set_result(None)
        self.suspected_digests.discard(digest)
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

    async def _was_crashed_by(self, digest: bytes) -> bool:
        """Return True at its second crash: on a busy server, a check is often pending by chance."""
        if {*self._running_checks.values()} != {digest}:
            self.has_server_crashed = None  # Of several grammars, not even the last is suspected.
        if self.has_server_crashed is None or not await self.has_server_crashed():
            return False
        if digest in self.suspected_digests and digest != self._first_suspected_digest:
            return True
        self.suspected_digests.add(digest)
        self._first_suspected_digest = digest
        return False

    async def _detokenize(self, token_id: int) -> str:
        return (await self._client.post("/detokenize", {"tokens": [token_id]}, _Reply)).content

    async def _sample_token(self, prompt_ids: list[int], fields: dict[str, Any]) -> _Reply:
        body = {"prompt": prompt_ids[:1], "n_predict": 1, "temperature": 0, **fields}
        body["chat_parser"] = EMPTY_CHAT_PARSER
        return await self._client.post("/completion", body, _Reply, has_timeout=False)
