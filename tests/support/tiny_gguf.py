"""A randomly initialized Llama model as one GGUF file, and the llama.cpp server that runs it."""

import os
import shutil
import string
from collections.abc import Sequence
from pathlib import Path

import gguf
import numpy as np

CONTEXT_LENGTH = 4096
CHAT_TEMPLATE = (
    "{% if prints_date %}{{ strftime_now('%Y-%m-%d') }}{% endif %}"
    "{% for message in messages %}<{{ message.role }}>"
    "{% if message.reasoning_content %}{{ message.reasoning_content }}{% endif %}"
    "{{ message.content }}{% endfor %}"
    "{% if add_generation_prompt %}<assistant>{% endif %}"
)
_WIDTH, _FEED_FORWARD_WIDTH, _LAYER_COUNT = 64, 128, 2


def find_llama_server() -> str | None:
    return shutil.which(os.environ.get("LLAMA_SERVER", "llama-server"))


def write_tiny_gguf(
    directory: Path,
    seed: int,
    *,
    repeated_text: str = "",
    chat_template: str = CHAT_TEMPLATE,
    extra_tokens: Sequence[bytes] = (),
    has_nul_token: bool = True,
) -> Path:
    """Write `model.gguf`. With `repeated_text`, the model repeats it in one token per byte.

    Each byte of `repeated_text` must be unique. The repetition starts after any other token.
    """
    special_tokens = ["<unk>", "<s>", "</s>"]
    byte_tokens = [f"<0x{value:02X}>" for value in range(256)]
    text_tokens = ["\u2581", *string.ascii_letters, *(a + b for a in "aeiou" for b in "lmnrst")]
    text_tokens += extra_tokens
    tokens = special_tokens + byte_tokens + text_tokens
    directory.mkdir(parents=True, exist_ok=True)
    writer = gguf.GGUFWriter(directory / "model.gguf", "llama")
    writer.add_context_length(CONTEXT_LENGTH)
    writer.add_embedding_length(_WIDTH)
    writer.add_feed_forward_length(_FEED_FORWARD_WIDTH)
    writer.add_block_count(_LAYER_COUNT)
    writer.add_head_count(2)
    writer.add_layer_norm_rms_eps(1e-5)
    writer.add_tokenizer_model("llama")
    writer.add_token_list([t if isinstance(t, bytes) else t.encode() for t in tokens])
    writer.add_token_scores([float(len(token)) for token in tokens])
    writer.add_token_types(
        [gguf.TokenType.UNKNOWN, gguf.TokenType.CONTROL, gguf.TokenType.CONTROL]
        + [gguf.TokenType.BYTE if has_nul_token else gguf.TokenType.NORMAL]
        + [gguf.TokenType.BYTE] * (len(byte_tokens) - 1)
        + [gguf.TokenType.NORMAL] * len(text_tokens)
    )
    if chat_template:
        writer.add_chat_template(chat_template)
    generator = np.random.default_rng(seed)

    def create_matrix(row_count: int, column_count: int = _WIDTH) -> np.ndarray:
        return generator.normal(0, 0.3, (row_count, column_count)).astype(np.float32)

    output = create_matrix(len(tokens))
    # A zero row has the logit 0, which greedy decoding practically never selects.
    output[: len(special_tokens) + len(byte_tokens)] = 0
    embedding = create_matrix(len(tokens))
    if token_ids := [len(special_tokens) + value for value in repeated_text.encode()]:
        embedding[:, 0] = 300  # So large that the layers change little.
        for index, token_id in enumerate(token_ids):
            embedding[token_id, 0] = 0
            embedding[token_id, (index + 1) % len(token_ids)] = 300
            output[token_id, index] = 1.5
    writer.add_tensor("token_embd.weight", embedding)
    writer.add_tensor("output_norm.weight", np.ones(_WIDTH, np.float32))
    writer.add_tensor("output.weight", output)
    for index in range(_LAYER_COUNT):
        for name in ("attn_norm", "ffn_norm"):
            writer.add_tensor(f"blk.{index}.{name}.weight", np.ones(_WIDTH, np.float32))
        for name in ("attn_q", "attn_k", "attn_v", "attn_output"):
            writer.add_tensor(f"blk.{index}.{name}.weight", create_matrix(_WIDTH))
        for name in ("ffn_gate", "ffn_up"):
            writer.add_tensor(f"blk.{index}.{name}.weight", create_matrix(_FEED_FORWARD_WIDTH))
        down = create_matrix(_WIDTH, _FEED_FORWARD_WIDTH)
        writer.add_tensor(f"blk.{index}.ffn_down.weight", down)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return directory
