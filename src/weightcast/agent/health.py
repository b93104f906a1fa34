"""An agent's `/health`."""

from weightcast.agent.host import Host
from weightcast.transport.server import HttpResponse


def report_health(host: Host, link_error: str) -> HttpResponse:
    """An agent is healthy while its host admits requests, whether or not it has a worker."""
    state = host.get_state()
    status, code = (200, "ok") if state.is_admitting else (503, state.refusal_code)
    text = f"{code} current_version={state.current_version}"
    if state.update_error:
        text += f" update_error={state.update_error!r}"
    if link_error:
        text += f" {link_error=}"
    return HttpResponse(status, "text/plain", f"{text}\n".encode())
