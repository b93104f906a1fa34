"""Open bugs of tags. docs/known-issues.md lists them."""

import pytest

from tests.support.adapters import AdapterRun
from weightcast.errors import LimitExceededError
from weightcast.log import registry


@pytest.mark.xfail(strict=True, raises=LimitExceededError, reason="it shares the limit on tags")
def test_adapters_change_their_base_at_the_limit_on_tags(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(registry, "MAX_TAG_COUNT", 2)  # As is the limit on models.
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    run = AdapterRun(tmp_path)
    for _ in range(2):
        base = "default", run.publish_base().version
        for model in ("math", "code"):
            run.publish_adapter(model, base)
