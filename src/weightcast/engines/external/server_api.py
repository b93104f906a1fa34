"""The routes that the engine needs from a server, with the defaults that vLLM and SGLang share."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, ClassVar

import msgspec
import numpy

from weightcast.engines.chat import check_tools_rendered
from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.nested_fields import AppliedKeys
from weightcast.engines.external.ranks.weights import RankWeightControl
from weightcast.engines.interface import PromptDetails, TopLogprobs
from weightcast.engines.stop_tokens import SpecialTokens, read_special_tokens
from weightcast.errors import ConfigurationError
from weightcast.tensors.base_model import find_model_directory

# Servers fill an omitted field from the checkpoint or their own defaults, which mostly truncate
# the distribution. That would bias a policy gradient.
NEUTRAL_SAMPLING: dict[str, Any] = {
    "frequency_penalty": 0.0,
    "min_p": 0.0,
    "presence_penalty": 0.0,
    "repetition_penalty": 1.0,
    "temperature": 1.0,
    "top_k": -1,
    "top_p": 1.0,
}


class ServerRequest(msgspec.Struct, frozen=True, gc=False):
    """One request to the server."""

    model_name: str | None
    prompt_ids: list[int]
    max_tokens: int
    seed: int
    has_logprobs: bool
    cache_salt: str
    parameters: dict[str, Any]  # Of the server's own protocol.
    top_logprob_count: int = 0
    resumed_token_count: int = 0  # The last tokens of `prompt_ids` that are earlier output.


class Delta(msgspec.Struct, gc=False):
    """Consecutive tokens of a completion."""

    token_ids: list[int]
    text: str
    logprobs: list[float] | None = None
    finish_reason: str | None = None
    top_logprobs: Sequence[TopLogprobs] = ()  # At least the requested ones, in any order.
    may_end_inside_character: bool = False  # Although it has text.
    is_progress: bool = False  # The server is computing tokens that it reports only later.


class _DetokenizeReply(msgspec.Struct):
    prompt: str = ""  # From vLLM.
    text: str = ""  # From SGLang.
    content: str = ""  # From llama.cpp.


class TokenizeReply(msgspec.Struct):
    tokens: list[int]


class _ModelCard(msgspec.Struct):
    id: str


class _ModelList(msgspec.Struct):
    data: list[_ModelCard]


class _Logprobs(msgspec.Struct, gc=False):
    token_logprobs: list[float]
    top_logprobs: list[dict[str, float] | None] | None = None

    def parse_top_logprobs(self) -> list[TopLogprobs]:
        try:
            return [
                {int(token.partition("token_id:")[2]): value for token, value in position.items()}
                for position in filter(None, self.top_logprobs or ())
            ]
        except ValueError as error:
            raise ServerError("the server ignores return_tokens_as_token_ids") from error


class _Choice(msgspec.Struct, gc=False):
    text: str
    token_ids: list[int] | None = None
    logprobs: _Logprobs | None = None
    finish_reason: str | None = None
    stop_reason: int | str | None = None  # A string only for a stop string.


class _Usage(msgspec.Struct, gc=False):
    completion_tokens: int | None = None


class _Event(msgspec.Struct, gc=False):
    choices: list[_Choice] = []
    usage: _Usage | None = None
    error: Any = None


_event_decoder = msgspec.json.Decoder(_Event)


def create_stream_error(error: Any) -> ServerError:
    """Convert the `error` field of a streamed event."""
    code = error.get("code") if isinstance(error, dict) else None
    return ServerError(f"the stream failed: {error}", code if isinstance(code, int) else 500)


class ServerApi:
    server_name: ClassVar[str]
    # The request fields that the server applies, and those of them with these properties.
    passed_fields: ClassVar[frozenset[str]] = frozenset(
        {*NEUTRAL_SAMPLING, "ignore_eos", "logit_bias"}
    )
    # Its state depends on the output so far. A server starts that state anew when the output is
    # part of the prompt, so such a request cannot resume.
    stateful_fields: ClassVar[frozenset[str]] = frozenset({"frequency_penalty", "presence_penalty"})
    # It constrains the output, which is stateful too. A server applies only one.
    grammar_fields: ClassVar[frozenset[str]]
    # The server would report logprobs after applying it, instead of the model's own.
    logprob_changing_fields: ClassVar[frozenset[str]] = frozenset()
    # The server ignores the other keys of these objects.
    nested_keys: ClassVar[AppliedKeys] = {}
    # It searches for stop strings in a text with the special tokens that the output omits.
    matches_stops_in_special_tokens: ClassVar[bool] = False
    # Makes the server report the model's own logprobs.
    logprobs_setting: ClassVar[str] = "its default settings"
    # Its API key does not protect the routes that replace weights, so it needs a private socket.
    has_unprotected_routes: ClassVar[bool] = False
    # It reports the first part of the text of a token that ends inside a character.
    splits_token_text: ClassVar[bool] = False
    # An event can have token IDs whose text and logprobs follow later. Its usage excludes them.
    reports_token_ids_early: ClassVar[bool] = False

    def __init__(self, client: ServerClient) -> None:
        if self.has_unprotected_routes and not client.socket_path:
            raise ConfigurationError(
                f"anyone who reaches {self.server_name} on a TCP port could replace its weights: "
                "start it with --uds PATH in a private directory, and pass --server-url unix:PATH"
            )
        self.client = client
        self._is_partial_token: dict[int, bool] = {}  # At most the vocabulary.

    async def list_models(self) -> list[str]:
        return [card.id for card in (await self.client.get("/v1/models", _ModelList)).data]

    async def tokenize_text(self, text: str, add_special_tokens: bool) -> list[int]:
        body = {"prompt": text, "add_special_tokens": add_special_tokens}
        return (await self.client.post("/tokenize", body, TokenizeReply)).tokens

    async def detokenize_prompt(self, prompt_ids: list[int]) -> str:
        reply = await self.client.post("/detokenize", {"tokens": prompt_ids}, _DetokenizeReply)
        return reply.prompt or reply.text or reply.content

    async def read_special_tokens(self, directory: Path) -> SpecialTokens:
        """Return the tokens that an output's text omits. `directory` has the model's files."""
        return await asyncio.to_thread(read_special_tokens, directory)

    async def mark_partial_endings(self, deltas: list[Delta]) -> None:
        """A busy server merges tokens into one event, whose text omits an incomplete character."""
        for delta in deltas:
            min_token_count = 1 if self.splits_token_text else 2
            if delta.text and not delta.finish_reason and len(delta.token_ids) >= min_token_count:
                token_id = delta.token_ids[-1]
                if token_id not in self._is_partial_token and delta is deltas[-1]:
                    text = await self.detokenize_prompt([token_id])
                    self._is_partial_token[token_id] = not text or text.endswith("\ufffd")
                delta.may_end_inside_character = self._is_partial_token.get(token_id, True)

    def adapt_chat(self, chat: dict[str, Any], ends_with_reply: bool) -> dict[str, Any]:
        """Return the body for `tokenize_chat`, or raise InvalidRequestError.

        `chat` has `messages` and those of CHAT_TEMPLATE_FIELDS that are not neutral.
        """
        if "reasoning_effort" in chat:
            arguments = {"reasoning_effort": chat.pop("reasoning_effort")}
            chat["chat_template_kwargs"] = arguments | chat.get("chat_template_kwargs", {})
        if "continue_final_message" in chat:
            chat["add_generation_prompt"] = False
        return chat

    def adapt_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
        """Translate the forms of `passed_fields` that only the server's chat route takes."""
        return parameters

    def create_stop_fields(
        self, stop_texts: list[str], parameters: dict[str, Any]
    ) -> dict[str, Any]:
        """Return fields that end a stream at a stop string and keep its text, if any can.

        A busy server merges tokens into one event, which the engine must otherwise detokenize.
        """
        return {}

    async def tokenize_chat(self, chat: dict[str, Any]) -> list[int]:
        prompt_ids = await self.apply_chat_template(chat)
        if "tools" in chat:
            try:
                plain_ids = await self.apply_chat_template(
                    {n: chat[n] for n in chat if n != "tools"}
                )
            except ServerError as error:
                if not error.status:
                    raise
            else:  # Otherwise the template requires tools.
                check_tools_rendered(prompt_ids, plain_ids)
        return prompt_ids

    async def apply_chat_template(self, chat: dict[str, Any]) -> list[int]:
        return (await self.client.post("/tokenize", chat, TokenizeReply)).tokens

    async def stream_completion(
        self, completion: ServerRequest, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        """Await `confirm_identity` between each response's headers and the use of its content."""
        body = {
            **NEUTRAL_SAMPLING,
            "skip_special_tokens": True,
            **completion.parameters,
            "prompt": completion.prompt_ids,
            "max_tokens": completion.max_tokens,
            "seed": completion.seed,
            "cache_salt": completion.cache_salt,
            "return_token_ids": True,
            "stream": True,
        }
        if completion.model_name is not None:
            body["model"] = completion.model_name
        if completion.has_logprobs:
            body["logprobs"] = completion.top_logprob_count
        if completion.top_logprob_count:
            body["return_tokens_as_token_ids"] = True
        if self.reports_token_ids_early:
            body["stream_options"] = {"continuous_usage_stats": True, "include_usage": False}
        early_ids: list[int] = []
        token_count = 0
        stream = self.client.stream_events(
            "/v1/completions", body, _event_decoder, confirm_identity
        )
        async with contextlib.aclosing(stream):
            async for events in stream:
                deltas = []
                for event in events:
                    if event.error is not None:
                        raise create_stream_error(event.error)
                    for choice in event.choices:
                        if choice.token_ids is None and choice.text:
                            raise ServerError("the server ignores return_token_ids; upgrade it")
                        logprobs = choice.logprobs.token_logprobs if choice.logprobs else None
                        token_ids, early_ids = early_ids + (choice.token_ids or []), []
                        total_count = event.usage.completion_tokens if event.usage else None
                        if (
                            self.reports_token_ids_early
                            and total_count
                            and not choice.finish_reason
                        ):
                            count = total_count - token_count
                            token_ids, early_ids = token_ids[:count], token_ids[count:]
                        token_count += len(token_ids)
                        deltas.append(Delta(token_ids, choice.text, logprobs, choice.finish_reason))
                        if choice.logprobs and completion.top_logprob_count:
                            deltas[-1].top_logprobs = choice.logprobs.parse_top_logprobs()
                        keeps_stop_text = body.get("include_stop_str_in_output")
                        if keeps_stop_text and not isinstance(choice.stop_reason, str):
                            await self._remove_eos_text(deltas[-1])
                yield deltas

    async def _remove_eos_text(self, delta: Delta) -> None:
        """`include_stop_str_in_output` also keeps the text of an EOS token that is not special."""
        if delta.finish_reason == "stop" and delta.text and (eos_ids := delta.token_ids[-1:]):
            # A tokenizer may strip the leading space of a text's first token.
            start = len(await self.detokenize_prompt(eos_ids))
            delta.text = delta.text.removesuffix(
                (await self.detokenize_prompt(eos_ids * 2))[start:]
            )


class ReloadableServerApi(ServerApi, ABC):
    """A server that replaces its weights, or adds adapters, while it runs."""

    adapter_route_prefix: ClassVar[str]
    # It finds an adapter's modules by their whole path, not by the layer index and the module.
    matches_adapter_prefixes: ClassVar[bool] = False

    @abstractmethod
    def create_weight_control(self) -> RankWeightControl: ...

    @abstractmethod
    async def check_settings(self, *, loads_adapters: bool = False) -> None:
        """Raise ServerError for a release or a setting that would give wrong results."""

    @abstractmethod
    async def score_prompt(self, completion: ServerRequest) -> PromptDetails:
        """Return the logprobs of the prompt of `completion`."""

    @abstractmethod
    async def read_routed_experts(
        self, completion: ServerRequest, start: int, layer_count: int
    ) -> numpy.ndarray | None:
        """Return those of the prompt of `completion` from index `start`, if the server has them."""

    @abstractmethod
    async def read_initial_checkpoint(self) -> str:
        """Return the path or model ID that the server started on."""

    @abstractmethod
    async def read_label(self) -> str:
        """Return the server's weight version, a string that a restart resets."""

    @abstractmethod
    async def write_label(self, label: str) -> None: ...

    @abstractmethod
    async def pause_generation(self) -> None:
        """Abort every request and start no other."""

    @abstractmethod
    async def resume_generation(self) -> None: ...

    @abstractmethod
    async def clear_prefix_cache(self) -> None: ...

    async def read_special_tokens(self, directory: Path) -> SpecialTokens:
        """A version without a tokenizer has that of the server's checkpoint."""
        if not any(directory.glob("tokenizer*.json")):
            checkpoint = await self.read_initial_checkpoint()
            initial_directory = await asyncio.to_thread(find_model_directory, checkpoint)
            directory = initial_directory or directory
        return await super().read_special_tokens(directory)

    async def load_adapter(self, name: str, directory: Path) -> None:
        body = {"lora_name": name, "lora_path": str(directory)}
        await self.client.run_command(f"{self.adapter_route_prefix}/load_lora_adapter", body)

    async def unload_adapter(self, name: str) -> None:
        body = {"lora_name": name}
        await self.client.run_command(f"{self.adapter_route_prefix}/unload_lora_adapter", body)

    def select_adapter(self, name: str) -> str:
        """Return the `model` field of a request for the adapter `name`."""
        return name
