"""The number of threads that rebuild a version."""

import pytest

from weightcast.codec import chunk_decoder
from weightcast.config import MIB


@pytest.mark.parametrize(
    ("size_mib", "is_sparse", "expected_count"),
    [(64, True, 1), (256, True, 8), (256, False, 1), (1024, False, 8)],
)
def test_small_version_has_several_threads_only_for_the_kernels(
    monkeypatch, size_mib, is_sparse, expected_count
):
    monkeypatch.setattr(chunk_decoder, "get_kernels", object)
    monkeypatch.setattr(chunk_decoder, "get_thread_count", lambda: 8)
    assert chunk_decoder.get_decoder_count(size_mib * MIB, is_sparse) == expected_count
