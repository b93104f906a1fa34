"""Runs inside vLLM: a model loader and a weight-transfer backend, both named `weightcast`."""


def register_plugin() -> None:
    """The `vllm.general_plugins` entry point. It changes nothing until it is selected."""
    from vllm.distributed.weight_transfer import WeightTransferEngineFactory
    from vllm.model_executor.model_loader import register_model_loader
    from vllm.renderers import hf

    from weightcast.engines.vllm_plugin.chat import wrap_template_renderer
    from weightcast.engines.vllm_plugin.loader import SlotModelLoader
    from weightcast.engines.vllm_plugin.protocol import PLUGIN_NAME

    register_model_loader(PLUGIN_NAME)(SlotModelLoader)
    WeightTransferEngineFactory.register_engine(
        PLUGIN_NAME, f"{__name__}.transfer", "SlotTransferEngine"
    )
    hf.safe_apply_chat_template = wrap_template_renderer(hf.safe_apply_chat_template)
