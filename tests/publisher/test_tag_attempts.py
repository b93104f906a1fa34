"""The chosen attempt of a tag's change need not be the last one."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightcast.log.registry import Registry
from weightcast.publisher import tag_commit


@pytest.mark.parametrize("chosen_index", [0, 1])
@pytest.mark.parametrize("is_reversed", [False, True])
async def test_move_succeeds_whichever_attempt_is_chosen(monkeypatch, chosen_index, is_reversed):
    parents = [Registry(), Registry((("best", 1),))][:: -1 if is_reversed else 1]
    values = []

    async def update_registry(change, timeout_seconds):
        values.append(change(values[-1]) if values else [*map(change, parents)][chosen_index])
        return values[-1]

    entry = Mock(version=2, base=None)
    log = AsyncMock(update_registry=update_registry)
    log.read_revoked_versions.return_value, log.read_head.return_value = (), entry
    monkeypatch.setattr(tag_commit, "OriginConnections", MagicMock())
    monkeypatch.setattr(tag_commit, "LogClient", Mock(return_value=log))
    monkeypatch.setattr(tag_commit, "resolve_version", AsyncMock(return_value=entry))
    monkeypatch.setattr(tag_commit, "hold_upload", AsyncMock())
    tag_commit.OriginConnections.return_value.__aexit__.return_value = False

    assert await tag_commit.commit_tag(Mock(), 2, "best", may_move=True) == 2
    assert values[-1].tags == (("best", 2),)
