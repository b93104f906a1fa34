"""llama.cpp's routes. Its OpenAI route reports token IDs only with logprobs, so this uses its own.

A stream omits each token that ends inside a UTF-8 character, and only an unstreamed reply has all
IDs. So an output is a series of short requests, each of which continues the cached prompt.
"""

import asyncio
import codecs
import contextlib
import re
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.generation.request import derive_seed
from weightcast.engines.external.server_api import (
    NEUTRAL_SAMPLING,
    Delta,
    ServerApi,
    ServerRequest,
    TokenizeReply,
)
from weightcast.engines.external.servers.llama_cpp.chat_template import ChatTemplates
from weightcast.engines.external.servers.llama_cpp.context import OVERFLOW_MESSAGE, ContextBudget
from weightcast.engines.external.servers.llama_cpp.probes import (
    COMMON_FIELDS,
    Position,
    ServerProbes,
)
from weightcast.engines.logprobs import select_top_logprobs
from weightcast.engines.stop_tokens import SpecialTokens
from weightcast.engines.tensor_names import refuse_unused_weights
from weightcast.errors import InvalidRequestError
from weightcast.system.tasks import cancel_tasks

BATCH_TOKEN_COUNT = 16  # Of one request to the server.
PROGRESS_INTERVAL_SECONDS = 1.0
# The command line and the model file can enable more samplers, and temperature is last by default.
_SAMPLER_SETTINGS = {
    "dynatemp_range": 0,
    "mirostat": 0,
    "repeat_last_n": -1,  # The whole context.
    "samplers": ["penalties", "temperature", "min_p", "top_k", "top_p"],
}
# These count only the output's tokens. The server has one window of the last tokens for all its
# penalties, so each token takes a request whose window is the output so far.
_OUTPUT_PENALTY_FIELDS = frozenset({"frequency_penalty", "presence_penalty"})
_WEIGHT_SUFFIXES = (".gguf", ".safetensors")
_SHARD_INDEX = re.compile(r"-\d{5}(?=-of-\d{5}\.gguf$)")
_MIN_TEMPERATURE = 1e-5
_MAX_OVERFLOW_COUNT = 3  # Of one request. Only the first precedes the limit on the context.
_MAX_CHARACTER_BYTES = 4
# As in the server, a lead byte with too few bytes after it, even if those are no continuation.
_INCOMPLETE_ENDING = re.compile(rb"(?s)([\xc0-\xdf]|[\xe0-\xef].?|[\xf0-\xf7].{0,2})\Z")


class _Reply(msgspec.Struct):
    tokens: list[int]
    stop_type: str
    completion_probabilities: list[Position] = []


class _Output:
    """The tokens of one completion so far."""

    def __init__(self, completion: ServerRequest, context_length: int) -> None:
        self.completion = completion
        self.token_ids: list[int] = []
        # With --context-shift, the server would drop tokens of a full context and continue.
        self.max_tokens = min(completion.max_tokens, context_length - len(completion.prompt_ids))
        self.is_finished = False
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")

    def add_token(self, token_id: int, piece: bytes, finish_reason: str | None) -> Delta:
        self.token_ids.append(token_id)
        self.is_finished = finish_reason is not None
        text = self._decoder.decode(b"" if finish_reason == "stop" else piece, self.is_finished)
        is_partial = bool(self._decoder.getstate()[0])
        return Delta([token_id], text, None, finish_reason, may_end_inside_character=is_partial)


class _SlotSettings(msgspec.Struct):
    n_ctx: int


class _Properties(msgspec.Struct):
    model_path: str
    default_generation_settings: _SlotSettings
    total_slots: int
    chat_template: str = ""
    chat_template_tool_use: str = ""
    bos_token: str = ""
    eos_token: str = ""


class _ModelMetadata(msgspec.Struct):
    n_vocab: int


class _ModelCard(msgspec.Struct):
    meta: _ModelMetadata


class _ModelList(msgspec.Struct):
    data: tuple[_ModelCard]


class _Adapter(msgspec.Struct):
    path: str
    scale: float


def _create_body(output: _Output, token_count: int) -> dict[str, Any]:
    completion = output.completion
    parameters = NEUTRAL_SAMPLING | completion.parameters
    if parameters["temperature"] < _MIN_TEMPERATURE:  # The scaled logits could overflow.
        parameters["temperature"] = 0.0
    if _OUTPUT_PENALTY_FIELDS.intersection(completion.parameters):
        parameters["repeat_last_n"] = completion.resumed_token_count + len(output.token_ids)
    return {
        **_SAMPLER_SETTINGS,
        **parameters,
        **COMMON_FIELDS,
        "ignore_eos": False,  # The server would forbid the token, which the others generate.
        "repeat_penalty": parameters["repetition_penalty"],
        "prompt": completion.prompt_ids + output.token_ids,
        "n_predict": token_count,
        "seed": derive_seed(completion.seed, len(output.token_ids)),
        "n_probs": (completion.top_logprob_count or 1) * completion.has_logprobs,
        "return_tokens": True,
        "response_fields": _Reply.__struct_fields__,
    }


def _index_positions(reply: _Reply, pieces: list[bytes]) -> dict[int, Position]:
    """Return the reported positions by the index of their token, whose bytes `pieces` has.

    The server omits a token that ends inside a character, and those of a stop string. It reports
    a token of speculative decoding without alternatives, and with logprob=0.
    """
    indexes, ending = [], b""
    for index, piece in enumerate(pieces):
        ending = (ending + piece)[-_MAX_CHARACTER_BYTES:]
        if not _INCOMPLETE_ENDING.search(ending):
            indexes.append(index)
    positions = dict(zip(indexes, reply.completion_probabilities, strict=False))
    if [reply.tokens[i] for i in positions] != [p.id for p in reply.completion_probabilities]:
        return {}
    return {index: position for index, position in positions.items() if position.top_logprobs}


class LlamaCppApi(ServerApi):
    server_name = "llama.cpp"
    grammar_fields = frozenset({"grammar", "json_schema"})
    passed_fields = ServerApi.passed_fields | grammar_fields
    stateful_fields = frozenset[str]()  # Its penalties read the output from the prompt.

    # `read_settings` sets these.
    _context_length: int
    _slots: asyncio.Semaphore  # More outputs would evict each other's cache between requests.
    _pieces: dict[int, bytes]
    _templates: ChatTemplates

    def __init__(self, client: ServerClient) -> None:
        super().__init__(client)
        self._context = ContextBudget()
        self.probes = ServerProbes(client)

    async def read_settings(self) -> None:
        """Call it once, before any chat or completion."""
        properties = await self.client.get("/props", _Properties)
        self._context_length = properties.default_generation_settings.n_ctx
        self._slots = asyncio.Semaphore(properties.total_slots)
        self._pieces = await self.probes.read_pieces()
        await self.probes.select_forbidden_token(self._pieces, properties.eos_token)
        self._templates = ChatTemplates(
            properties.chat_template,
            properties.chat_template_tool_use,
            {"bos_token": properties.bos_token, "eos_token": properties.eos_token},
        )

    async def read_special_tokens(self, directory: Path) -> SpecialTokens:
        token_ids = [token_id for token_id, piece in self._pieces.items() if not piece]
        return await self.probes.read_token_texts(token_ids)

    async def check_files(self, directory: Path, ignored_patterns: Sequence[str]) -> None:
        """Require that the server has loaded every weight file. It fails on an unused tensor."""
        adapters = await self.client.get("/lora-adapters", list[_Adapter])
        paths = [adapter.path for adapter in adapters if adapter.scale]
        paths.append((await self.client.get("/props", _Properties)).model_path)
        loaded_paths = {Path(_SHARD_INDEX.sub("", path)).resolve() for path in paths}
        unused_names = [
            str(path.relative_to(directory))
            for path in directory.rglob("*")
            if path.suffix in _WEIGHT_SUFFIXES
            and Path(_SHARD_INDEX.sub("", str(path))).resolve() not in loaded_paths
        ]
        refuse_unused_weights(unused_names, ignored_patterns)
        if not any(path.is_relative_to(directory.resolve()) for path in loaded_paths):
            raise ServerError(f"the server has loaded {paths}, and no file of the version")

    def adapt_chat(self, chat: dict[str, Any], ends_with_reply: bool) -> dict[str, Any]:
        if ends_with_reply and "continue_final_message" not in chat:
            raise InvalidRequestError(
                "on llama.cpp, a last message with role=assistant needs continue_final_message: "
                "set it, or end `messages` with another role"
            )
        for message in chat["messages"]:
            if "reasoning" in message:
                message.setdefault("reasoning_content", message["reasoning"])
            if "reasoning_content" in message:  # As in transformers, for templates with that name.
                message["thinking"] = message["reasoning_content"]
        return super().adapt_chat(chat, ends_with_reply)

    def adapt_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
        penalty_names = sorted(_OUTPUT_PENALTY_FIELDS.intersection(parameters))
        other_names = sorted(parameters.keys() & {"repetition_penalty", *self.grammar_fields})
        if penalty_names and other_names:
            raise InvalidRequestError(
                f"llama.cpp cannot combine {penalty_names} with {other_names}: the penalty would "
                "count the prompt's tokens"
            )
        return parameters

    def create_stop_fields(
        self, stop_texts: list[str], parameters: dict[str, Any]
    ) -> dict[str, Any]:
        return {"stop": stop_texts} if parameters.keys() & self.grammar_fields else {}

    async def tokenize_text(self, text: str, add_special_tokens: bool) -> list[int]:
        body = {"content": text, "add_special": add_special_tokens}
        return (await self.client.post("/tokenize", body, TokenizeReply)).tokens

    async def apply_chat_template(self, chat: dict[str, Any]) -> list[int]:
        try:
            prompt = await asyncio.to_thread(self._templates.render_chat, chat)
        except InvalidRequestError as error:
            raise ServerError(str(error), 400) from error
        return await self.tokenize_text(prompt, add_special_tokens=False)

    async def stream_completion(
        self, completion: ServerRequest, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        prompt_ids, output = completion.prompt_ids, _Output(completion, self._context_length)
        if not prompt_ids or output.max_tokens < 1:
            raise ServerError(
                f"the prompt has {len(prompt_ids)} tokens: it needs at least one, and fewer than "
                f"context_length={self._context_length}",
                400,
            )
        grammar_names = self.grammar_fields.intersection(completion.parameters)
        overflow_count = 0
        while not output.is_finished:
            try:
                token_count = len(prompt_ids) + completion.max_tokens
                async with self._context.reserve_tokens(token_count), self._slots:
                    for name in grammar_names:
                        value = completion.parameters[name]
                        await self.probes.check_grammar(prompt_ids, name, value)
                    while not output.is_finished:
                        batches = self._continue_output(output, bool(grammar_names))
                        async with contextlib.aclosing(batches):
                            async for deltas in batches:
                                await confirm_identity()
                                yield deltas
            except ServerError as error:
                if OVERFLOW_MESSAGE not in str(error):
                    raise
                self._context.max_token_count = self._context_length
                overflow_count += 1
                if overflow_count > _MAX_OVERFLOW_COUNT or (grammar_names and output.token_ids):
                    raise

    async def read_vocabulary_size(self) -> int:
        (card,) = (await self.client.get("/v1/models", _ModelList)).data
        return card.meta.n_vocab

    async def _continue_output(
        self, output: _Output, has_grammar: bool
    ) -> AsyncGenerator[list[Delta], None]:
        """Yield the tokens of one request to the server. A grammar's state ends with it."""
        token_count = output.max_tokens - len(output.token_ids)
        token_count = token_count if has_grammar else min(token_count, BATCH_TOKEN_COUNT)
        if _OUTPUT_PENALTY_FIELDS.intersection(output.completion.parameters):
            token_count = 1
        body = _create_body(output, token_count)
        task = asyncio.create_task(self.client.post("/completion", body, _Reply, has_timeout=False))
        try:
            while has_grammar and not task.done():
                await asyncio.wait([task], timeout=PROGRESS_INTERVAL_SECONDS)
                if not task.done() and await self._has_run_step():
                    yield [Delta([], "", is_progress=True)]
            reply = await task
        finally:
            await cancel_tasks({task})
        if not (0 < len(reply.tokens) <= token_count and self._pieces.keys() >= {*reply.tokens}):
            raise ServerError(f"the server returned {reply.tokens=!r:.200} for {token_count=}")
        async for deltas in self._convert_reply(output, reply, has_grammar):
            yield deltas

    async def _has_run_step(self) -> bool:
        """The thread that decodes answers this route, between two steps."""
        try:
            await self.client.get("/lora-adapters", list[_Adapter])
        except ServerError:
            return False  # The running request reports the failure.
        return True

    async def _convert_reply(
        self, output: _Output, reply: _Reply, is_whole: bool
    ) -> AsyncGenerator[list[Delta], None]:
        """Append the tokens of `reply` to `output`. Each is yielded before a further request."""
        completion, parameters = output.completion, output.completion.parameters
        pieces = [self._pieces[token_id] for token_id in reply.tokens]
        positions = _index_positions(reply, pieces)
        deltas: list[Delta] = []
        for index, token_id in enumerate(reply.tokens):
            logprobs = positions[index].get_logprobs() if index in positions else {}
            if completion.has_logprobs and not logprobs:
                if deltas:
                    yield deltas
                deltas, context_ids = [], completion.prompt_ids + output.token_ids
                logprobs = await self.probes.read_logprobs(context_ids, token_id)
            is_last, finish_reason = index + 1 == len(reply.tokens), None
            is_eos = is_last and reply.stop_type == "eos" and "ignore_eos" not in parameters
            if is_eos or token_id in parameters.get("stop_token_ids", ()):
                finish_reason = "stop"
            elif (is_last and is_whole) or len(output.token_ids) + 1 == output.max_tokens:
                finish_reason = "length"
            deltas.append(delta := output.add_token(token_id, pieces[index], finish_reason))
            if logprobs:
                delta.logprobs = [logprobs[token_id]]
                delta.top_logprobs = [
                    select_top_logprobs(logprobs.items(), completion.top_logprob_count)
                ]
            if finish_reason:
                break
        yield deltas
