"""Runs inside SGLang: traces each rank's load, and then patches and verifies its weights."""

import os

from weightcast.engines.sglang_plugin.protocol import PLUGIN_NAME, SELECTION_VARIABLE


def register_plugin() -> None:
    """The `sglang.srt.plugins` entry point. It changes nothing until a variable selects it."""
    if PLUGIN_NAME in map(str.strip, os.environ.get(SELECTION_VARIABLE, "").split(",")):
        from weightcast.engines.sglang_plugin.hooks import register_hooks

        register_hooks()
