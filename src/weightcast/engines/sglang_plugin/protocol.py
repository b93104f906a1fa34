"""The names by which `weightcast sglang` and a worker address the plugin."""

PLUGIN_NAME = "weightcast"
# SGLang loads every installed plugin, but fails to start only if one in this list cannot load.
SELECTION_VARIABLE = "SGLANG_REQUIRED_PLUGINS"
ADMIN_KEY_VARIABLE = "SGLANG_ADMIN_API_KEY"
AGENT_DIRECTORY_VARIABLE = "WEIGHTCAST_SGLANG_AGENT_DIRECTORY"
SOCKET_VARIABLE = "WEIGHTCAST_SGLANG_SOCKET"

# Actions of /weights_checker, which reaches every rank even while it serves. SGLang's route for
# plugins refuses data parallelism and repeats the post-processing, and its RPC needs idle stages.
QUERY_ACTION = "weightcast_query"
UPDATE_ACTION = "weightcast_update"
TOOLS_ARGUMENT = "weightcast_tools"  # Of `chat_template_kwargs`. The server does not parse it.
CHAT_ARGUMENT = "weightcast_chat"  # Likewise. It has the parts of a chat that the server rewrites.


def add_sglang_variables(environment: dict[str, str]) -> dict[str, str]:
    """Return `environment` with the plugin selected, and with logprobs before temperature."""
    names = ",".join(filter(None, (environment.get(SELECTION_VARIABLE), PLUGIN_NAME)))
    return environment | {SELECTION_VARIABLE: names, "SGLANG_RETURN_ORIGINAL_LOGPROB": "1"}
