"""The parts of vLLM that the plugin calls or replaces, as in releases 0.32 and 0.36."""

from importlib.util import find_spec

import vllm

from weightcast.engines.rank.signatures import check_signatures

CPU_OPERATORS = "_cpu_ops" if find_spec("vllm._cpu_ops") else "_custom_ops"  # As of 0.36.
# By function: its first parameters. Other functions and classes are imported, which fails by name.
_SIGNATURES = {
    "model_executor.model_loader.base_loader:BaseModelLoader.load_model": (
        "self vllm_config model_config prefix"
    ),
    "model_executor.model_loader.base_loader:BaseModelLoader.load_weights": (
        "self model model_config"
    ),
    "model_executor.layers.utils:dispatch_cpu_unquantized_gemm": "layer remove_weight",
    f"{CPU_OPERATORS}:create_onednn_scaled_mm": "weight weight_scales",
    "distributed.weight_transfer.base:WeightTransferEngine.init_transfer_engine": "self init_info",
    "distributed.weight_transfer.base:WeightTransferEngine.receive_weights": "self update_info",
    "distributed.weight_transfer.base:WeightTransferEngine.start_weight_update": "self",
    "distributed.weight_transfer.base:WeightTransferEngine.finish_weight_update": "self",
    "v1.worker.gpu.model_runner:GPUModelRunner._dummy_run": "self num_tokens",
}
_EXPAND_PARAMETERS = "inputs lora_b_weights output_tensor lora_indices_tensor"
_LORA_SIGNATURES = {
    "v1.worker.gpu_worker:Worker.add_lora": "self lora_request",
    "lora.layers:LogitsProcessorWithLoRA._get_logits": "self hidden_states lm_head",
    "lora.punica_wrapper.punica_cpu:bgmv_expand": _EXPAND_PARAMETERS,
    "lora.punica_wrapper.punica_cpu:bgmv_expand_slice": _EXPAND_PARAMETERS,
}


def check_lora_hooks() -> None:
    check_signatures(vllm, _LORA_SIGNATURES, "0.32 to 0.36")


def check_hooks() -> None:
    check_signatures(vllm, _SIGNATURES, "0.32 to 0.36")
