"""A small Llama model in float64 numpy. It uses neither weightcast, torch nor transformers."""

import json
from pathlib import Path

import numpy as np

VOCABULARY_SIZE = 257  # A token's ID is the value of its byte. The last one ends a sequence.
HIDDEN_SIZE, INTERMEDIATE_SIZE, HEAD_COUNT, LAYER_COUNT = 64, 128, 2, 2
NORM_EPSILON, ROTARY_BASE = 1e-6, 10000.0


def list_tensor_shapes() -> dict[str, tuple[int, ...]]:
    layer_shapes = {
        "input_layernorm": (HIDDEN_SIZE,),
        **{f"self_attn.{letter}_proj": (HIDDEN_SIZE, HIDDEN_SIZE) for letter in "qkvo"},
        "post_attention_layernorm": (HIDDEN_SIZE,),
        "mlp.gate_proj": (INTERMEDIATE_SIZE, HIDDEN_SIZE),
        "mlp.up_proj": (INTERMEDIATE_SIZE, HIDDEN_SIZE),
        "mlp.down_proj": (HIDDEN_SIZE, INTERMEDIATE_SIZE),
    }
    return {
        "model.embed_tokens.weight": (VOCABULARY_SIZE, HIDDEN_SIZE),
        **{
            f"model.layers.{index}.{name}.weight": shape
            for index in range(LAYER_COUNT)
            for name, shape in layer_shapes.items()
        },
        "model.norm.weight": (HIDDEN_SIZE,),
        "lm_head.weight": (VOCABULARY_SIZE, HIDDEN_SIZE),
    }


def write_configuration_files(directory: Path) -> None:
    from tokenizers import Tokenizer, decoders, models

    vocabulary = {f"<0x{value:02X}>": value for value in range(256)} | {"<eos>": 256}
    tokenizer = Tokenizer(models.BPE(vocabulary, merges=[], byte_fallback=True))
    tokenizer.decoder = decoders.Sequence([decoders.ByteFallback(), decoders.Fuse()])
    tokenizer.save(str(directory / "tokenizer.json"))
    tokenizer_configuration = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "<eos>"}
    (directory / "tokenizer_config.json").write_text(json.dumps(tokenizer_configuration))
    configuration = {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "torch_dtype": "float32",
        "vocab_size": VOCABULARY_SIZE,
        "hidden_size": HIDDEN_SIZE,
        "intermediate_size": INTERMEDIATE_SIZE,
        "num_attention_heads": HEAD_COUNT,
        "num_hidden_layers": LAYER_COUNT,
        "rms_norm_eps": NORM_EPSILON,
        "rope_theta": ROTARY_BASE,
        "max_position_embeddings": 4096,
        "tie_word_embeddings": False,
        "bos_token_id": 256,
        "eos_token_id": 256,
    }
    (directory / "config.json").write_text(json.dumps(configuration))


def _compute_log_softmax(values: np.ndarray) -> np.ndarray:
    values = values - values.max(axis=-1, keepdims=True)
    return values - np.log(np.exp(values).sum(axis=-1, keepdims=True))


def _compute_attention(queries: np.ndarray, keys: np.ndarray, values: np.ndarray) -> np.ndarray:
    token_count, head_size = len(queries), HIDDEN_SIZE // HEAD_COUNT
    frequencies = ROTARY_BASE ** -(np.arange(0, head_size, 2) / head_size)
    angles = np.tile(np.outer(np.arange(token_count), frequencies), 2)

    def split_heads(states: np.ndarray) -> np.ndarray:
        return states.reshape(token_count, HEAD_COUNT, head_size).transpose(1, 0, 2)

    def rotate_heads(states: np.ndarray) -> np.ndarray:
        first, second = np.split(heads := split_heads(states), 2, axis=-1)
        return heads * np.cos(angles) + np.concatenate([-second, first], axis=-1) * np.sin(angles)

    scores = rotate_heads(queries) @ rotate_heads(keys).transpose(0, 2, 1) / np.sqrt(head_size)
    scores = np.where(np.tri(token_count, dtype=bool), scores, -np.inf)
    heads = np.exp(_compute_log_softmax(scores)) @ split_heads(values)
    return heads.transpose(1, 0, 2).reshape(token_count, HIDDEN_SIZE)


def compute_logprobs(tensors: dict[str, np.ndarray], token_ids: list[int]) -> np.ndarray:
    """Row i is the distribution of the token that follows `token_ids[: i + 1]`."""

    def apply_linear(name: str, states: np.ndarray) -> np.ndarray:
        return states @ tensors[f"{name}.weight"].T

    def apply_norm(name: str, states: np.ndarray) -> np.ndarray:
        mean_square = (states**2).mean(axis=-1, keepdims=True)
        return states / np.sqrt(mean_square + NORM_EPSILON) * tensors[f"{name}.weight"]

    states = tensors["model.embed_tokens.weight"][token_ids].astype(np.float64)
    for layer in (f"model.layers.{index}" for index in range(LAYER_COUNT)):
        inputs = apply_norm(f"{layer}.input_layernorm", states)
        projections = [apply_linear(f"{layer}.self_attn.{x}_proj", inputs) for x in "qkv"]
        states += apply_linear(f"{layer}.self_attn.o_proj", _compute_attention(*projections))
        inputs = apply_norm(f"{layer}.post_attention_layernorm", states)
        gate = apply_linear(f"{layer}.mlp.gate_proj", inputs)
        gated = gate / (1 + np.exp(-gate)) * apply_linear(f"{layer}.mlp.up_proj", inputs)
        states += apply_linear(f"{layer}.mlp.down_proj", gated)
    return _compute_log_softmax(apply_linear("lm_head", apply_norm("model.norm", states)))
