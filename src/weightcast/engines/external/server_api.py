"""The routes that the engine needs from a server, with the defaults that vLLM and SGLang share."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Awaitable, Callable
from pathlib import Path
from typing import Any, ClassVar

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError

CHAT_FIELDS = ("messages", "tools", "chat_template_kwargs")


class Completion(msgspec.Struct, frozen=True, gc=False):
    """One request to the server."""

    model_name: str | None
    prompt_ids: list[int]
    max_tokens: int
    seed: int
    has_logprobs: bool
    cache_salt: str
    parameters: dict[str, Any]  # Passed through unchanged.


class Delta(msgspec.Struct, gc=False):
    """Consecutive tokens of a completion."""

    token_ids: list[int]
    text: str
    logprobs: list[float] | None = None
    finish_reason: str | None = None


class TokenizeReply(msgspec.Struct):
    tokens: list[int]


class _ModelCard(msgspec.Struct):
    id: str


class _ModelList(msgspec.Struct):
    data: list[_ModelCard]


class _Logprobs(msgspec.Struct, gc=False):
    token_logprobs: list[float]


class _Choice(msgspec.Struct, gc=False):
    text: str
    token_ids: list[int] | None = None
    logprobs: _Logprobs | None = None
    finish_reason: str | None = None


class _Event(msgspec.Struct, gc=False):
    choices: list[_Choice] = []
    error: Any = None


_event_decoder = msgspec.json.Decoder(_Event)


def create_stream_error(error: Any) -> ServerError:
    """Convert the `error` field of a streamed event."""
    code = error.get("code") if isinstance(error, dict) else None
    return ServerError(f"the stream failed: {error}", code if isinstance(code, int) else 500)


class ServerApi:
    # Request fields that select other weights or cached state, or that break the token count.
    reserved_fields: ClassVar[frozenset[str]] = frozenset({"best_of", "echo", "suffix"})
    # Request fields whose state depends on the output so far. A server starts that state anew
    # when the output is part of the prompt, so such a request cannot resume.
    stateful_fields: ClassVar[frozenset[str]] = frozenset(
        {"frequency_penalty", "presence_penalty", "response_format"}
    )

    def __init__(self, client: ServerClient) -> None:
        self.client = client

    async def list_models(self) -> list[str]:
        return [card.id for card in (await self.client.get("/v1/models", _ModelList)).data]

    async def tokenize_text(self, text: str, add_special_tokens: bool) -> list[int]:
        body = {"prompt": text, "add_special_tokens": add_special_tokens}
        return (await self.client.post("/tokenize", body, TokenizeReply)).tokens

    async def tokenize_chat(self, chat: dict[str, Any]) -> list[int]:
        """`chat` has some of CHAT_FIELDS."""
        return (await self.client.post("/tokenize", chat, TokenizeReply)).tokens

    async def stream_completion(
        self, completion: Completion, confirm_identity: Callable[[], Awaitable[None]]
    ) -> AsyncGenerator[list[Delta], None]:
        """Await `confirm_identity` between each response's headers and the use of its content."""
        body = completion.parameters | {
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
            body["logprobs"] = 0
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
                        token_ids = choice.token_ids or []
                        deltas.append(Delta(token_ids, choice.text, logprobs, choice.finish_reason))
                yield deltas


class ReloadableServerApi(ServerApi, ABC):
    """A server that replaces its weights, or adds adapters, while it runs."""

    adapter_route_prefix: ClassVar[str]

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
    async def reload_weights(self, directory: Path) -> None: ...

    @abstractmethod
    async def clear_prefix_cache(self) -> None: ...

    @abstractmethod
    async def reset_weights(self) -> None:
        """Overwrite every parameter with zeros or random values."""

    @abstractmethod
    async def read_checksums(self) -> dict[str, str]:
        """Return a checksum of each parameter on each rank, by `RANK:NAME`."""

    async def read_sha256_digests(
        self, checksums: dict[str, str], names: set[str]
    ) -> dict[str, str]:
        """Return the SHA-256 digests of at least `names`, given the current `checksums`."""
        return checksums

    async def load_adapter(self, name: str, directory: Path) -> None:
        body = {"lora_name": name, "lora_path": str(directory)}
        await self.client.run_command(f"{self.adapter_route_prefix}/load_lora_adapter", body)

    async def unload_adapter(self, name: str) -> None:
        body = {"lora_name": name}
        await self.client.run_command(f"{self.adapter_route_prefix}/unload_lora_adapter", body)

    def select_adapter(self, name: str) -> str:
        """Return the `model` field of a request for the adapter `name`."""
        return name
