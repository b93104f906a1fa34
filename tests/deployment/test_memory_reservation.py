"""Allocations that share a limit of 100 MiB, of the machine or of a control group."""

import contextlib
from types import SimpleNamespace

import pytest

from weightcast.config import MIB
from weightcast.system import available_memory, control_group, memory_reservation
from weightcast.system.available_memory import MemoryLimitError
from weightcast.system.memory_reservation import reserve_memory


@pytest.fixture
def enter_group(tmp_path, monkeypatch):
    monkeypatch.setattr(memory_reservation, "RESERVATION_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(control_group, "PROCESS_DIRECTORY", tmp_path)
    (tmp_path / "mountinfo").write_text(f"1 1 0:1 / {tmp_path} rw - cgroup2 cgroup2 rw\n")

    def enter_group(name):
        (tmp_path / "cgroup").write_text(f"0::/{name}\n")
        (tmp_path / name).mkdir()
        for suffix, content in {"max": 100 * MIB, "current": 0, "stat": ""}.items():
            (tmp_path / name / f"memory.{suffix}").write_text(str(content))

    return enter_group


@pytest.fixture(params=["machine", "group"])
def shared_limit(request, tmp_path, monkeypatch, enter_group):
    if request.param == "group":
        enter_group("job")
    else:
        (tmp_path / "meminfo").write_text("MemAvailable: 102400 kB\n")
        monkeypatch.setattr(available_memory, "MEMINFO_PATH", str(tmp_path / "meminfo"))


def test_workers_that_load_at_once_do_not_both_count_on_the_same_memory(shared_limit):
    with contextlib.ExitStack() as stack:
        for _ in range(10):  # None has allocated yet.
            stack.enter_context(reserve_memory(10 * MIB))
        stack.enter_context(reserve_memory(0))
        with pytest.raises(MemoryLimitError, match=f"reserved_bytes={100 * MIB}"):
            stack.enter_context(reserve_memory(1))


def test_allocation_waits_for_the_end_of_a_reservation(shared_limit, monkeypatch):
    monkeypatch.setattr(memory_reservation, "RESERVATION_TIMEOUT_SECONDS", 2)
    with contextlib.ExitStack() as stack:
        stack.enter_context(reserve_memory(80 * MIB))
        clock = SimpleNamespace(monotonic=iter(range(3)).__next__, sleep=lambda _: stack.close())
        monkeypatch.setattr(memory_reservation, "time", clock)
        with reserve_memory(80 * MIB):
            assert clock.monotonic() == 2  # It took one retry.


def test_reservation_does_not_count_toward_another_groups_limit(enter_group):
    with contextlib.ExitStack() as stack:
        for name in ("first", "second"):
            enter_group(name)
            stack.enter_context(reserve_memory(80 * MIB))
