"""The HTTP session with which the benchmark reaches workers and gateways."""

import aiohttp

from weightcast.config import ClusterConfig

CONNECT_TIMEOUT_SECONDS = 10.0


def format_url(config: ClusterConfig, address: str, path: str) -> str:
    return f"{'https' if config.tls else 'http'}://{address}{path}"


def create_session(config: ClusterConfig, timeout_seconds: float) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            limit=0, ssl=config.tls.client_context if config.tls else True
        ),
        headers={"Authorization": f"Bearer {config.require_secret('api_key')}"},
        timeout=aiohttp.ClientTimeout(total=timeout_seconds, connect=CONNECT_TIMEOUT_SECONDS),
        read_bufsize=1 << 20,
    )


async def check_health(session: aiohttp.ClientSession, url: str) -> str | None:
    """Return None if `url` answers with status 200, or else the problem."""
    try:
        async with session.get(url) as response:
            return None if response.status == 200 else await response.text()
    except (aiohttp.ClientError, TimeoutError) as error:
        return str(error) or type(error).__name__
