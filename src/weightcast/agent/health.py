"""An agent's `/health`."""

from collections.abc import Sequence

from weightcast.agent.model_service import ModelService
from weightcast.config import DEFAULT_MODEL
from weightcast.transport.server import HttpResponse


def report_health(services: Sequence[ModelService]) -> HttpResponse:
    """An agent is healthy while one of its models admits requests, with or without a worker."""
    is_healthy = any(service.host.get_state().is_admitting for service in services)
    text = "".join(map(_describe_model, services))
    return HttpResponse(200 if is_healthy else 503, "text/plain", text.encode())


def _describe_model(service: ModelService) -> str:
    state = service.host.get_state()
    text = f"{state.refusal_code or 'ok'} current_version={state.current_version}"
    if (model := service.config.model) != DEFAULT_MODEL:
        text += f" model={model}"
    if state.update_error:
        text += f" update_error={state.update_error!r}"
    if link_error := service.node.describe_link_failure():
        text += f" {link_error=}"
    return f"{text}\n"
