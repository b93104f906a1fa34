"""Open bugs of publisher epochs. Each test asserts the correct behavior."""

import time
from unittest.mock import Mock

import pytest

from tests.publisher import test_restored_origins as restores
from tests.publisher.conftest import cluster  # noqa: F401
from tests.publisher.test_restored_origins import restore_origins  # noqa: F401
from weightcast.publisher import log_writer
from weightcast.system.randomness import private_random


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a restore loses the epoch")
def test_learners_that_draw_the_same_epoch_fence_each_other(restore_origins, monkeypatch):  # noqa: F811
    monkeypatch.setattr(log_writer, "time", Mock(wraps=time, time=lambda: time.time() - 3600))
    monkeypatch.setattr(private_random, "randint", min)
    restores.test_publisher_that_starts_after_the_restore_fences_the_survivor(restore_origins)
