"""Connects this interpreter's clocks, randomness, threads and sockets to the simulated kernel.

It cannot be undone, and must precede the import of weightcast. Files, file locks and SQLite stay
real; the simulation adds their latency, and releases what a killed process held.
"""

import concurrent.futures
import contextlib
import errno
import fcntl
import functools
import importlib
import itertools
import os
import queue
import random
import select
import shutil
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from tests.simulation import network, polling, threads
from tests.simulation.kernel import DEFAULT_CORE_COUNT, kernel

EPOCH_UNIX_SECONDS = 1_800_000_000.0
DISK_BYTES = 1 << 34


def install_system_calls() -> None:
    assert "weightcast" not in sys.modules, "weightcast has already bound the real functions"
    _replace_clocks()
    _replace_randomness()
    _replace_threads()
    _replace_sockets()
    _intercept_files()
    _import_weightcast()
    subprocess.Popen.__init__ = _refuse_process


def _refuse_process(process: subprocess.Popen, command: Any, **options: Any) -> None:
    """Each poll of a real process sleeps in simulated time, so its speed would change the trace."""
    kernel.fail("simulator", f"{kernel.process.name} starts a real process: {command=}")


def _replace_clocks() -> None:
    time.monotonic = time.perf_counter = threading._time = queue.time = kernel.get_boot_seconds
    time.clock_gettime = lambda clock_id: kernel.get_boot_seconds()
    time.time = lambda: EPOCH_UNIX_SECONDS + kernel.now_seconds
    time.process_time = lambda: kernel.process.cpu_seconds if kernel.thread else 0.0
    time.thread_time = lambda: kernel.thread.state.cpu_seconds if kernel.thread else 0.0
    time.sleep = kernel.sleep


def _format_processor_times() -> str:
    """Return the machine's /proc/stat, with only the columns of user and idle time."""
    machine = kernel.process.machine
    idle_seconds = machine.update_idle_seconds(kernel.now_seconds) / machine.core_count
    idle_tick_count = int(idle_seconds * os.sysconf("SC_CLK_TCK"))
    user_tick_count = int(kernel.now_seconds * os.sysconf("SC_CLK_TCK")) - idle_tick_count
    row = f"{user_tick_count} 0 0 {idle_tick_count} 0"
    return "".join(f"cpu{index} {row}\n" for index in range(machine.core_count))


def _format_scheduler_statistics() -> str:
    """Return a worker's schedstat. Saturating inference is always runnable."""
    machine = kernel.process.machine
    machine.update_idle_seconds(kernel.now_seconds)
    return f"0 {int(1e9 * machine.engine_wait_seconds)} 1"


def _replace_randomness() -> None:
    seed_generator = random.Random.seed

    def seed_from_kernel(self: random.Random, seed: Any = None) -> None:
        seed_generator(self, kernel.generator.getrandbits(64) if seed is None else seed)

    random.Random.seed = seed_from_kernel
    os.urandom = random._urandom = kernel.generator.randbytes


_future_numbers = itertools.count()


def _get_future_number(future: concurrent.futures.Future) -> int:
    return vars(future).setdefault("number", next(_future_numbers))


def _replace_threads() -> None:
    threading.Lock = threading._allocate_lock = threads.Lock
    threading.RLock = threading._PyRLock
    threading.Thread = threads.SimulatedThread
    threading.current_thread = threads.get_current_thread
    queue.SimpleQueue = queue._PySimpleQueue
    concurrent.futures.ThreadPoolExecutor = threads.ThreadPool
    # `wait` keeps futures in a set, and locks them in the order of their addresses.
    concurrent.futures.Future.__hash__ = concurrent.futures._base.id = _get_future_number
    sys.modules["uvloop"] = SimpleNamespace(
        new_event_loop=threads.create_event_loop, run=threads.run_coroutine
    )
    os.sched_getaffinity = lambda process_id: set(
        range(kernel.process.machine.core_count if kernel.thread else DEFAULT_CORE_COUNT)
    )
    os.sched_getscheduler = lambda process_id: os.SCHED_BATCH
    os.nice = os.setpriority = os.sched_setscheduler = lambda *arguments: 0


def _replace_sockets() -> None:
    socket.socket = network.Socket
    socket.socketpair = network.create_socket_pair
    socket.getaddrinfo = lambda host, port, *arguments, **options: [
        (socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (host, port))
    ]
    select.poll = polling.Poller
    os.sendfile = network.send_file


def _wait_for_disk() -> None:
    if kernel.thread is not None and kernel.process.is_preemptible:
        kernel.enter_system_call()
        kernel.sleep(kernel.generator.expovariate(1 / kernel.process.machine.disk_latency_seconds))


def _is_disk_full() -> bool:
    return kernel.thread is not None and kernel.process.machine.is_disk_full


def _require_space(function: Callable[..., Any]) -> Callable[..., Any]:
    def write_if_space(descriptor: int, *arguments: Any) -> Any:
        if _is_disk_full() and os.fstat(descriptor).st_nlink:  # A file in memory has no link.
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return function(descriptor, *arguments)

    return write_if_space


def _get_disk_usage(path: object) -> tuple[int, int, int]:
    used_bytes = DISK_BYTES * _is_disk_full()
    return shutil._ntuple_diskusage(DISK_BYTES, used_bytes, DISK_BYTES - used_bytes)


class _Database(sqlite3.Connection):
    """A process can die just before a transaction is durable, and just after."""

    def __exit__(self, *exception_info: Any) -> Any:
        _wait_for_disk()
        if _is_disk_full():
            self.rollback()
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        result = super().__exit__(*exception_info)
        _wait_for_disk()
        return result


def _intercept_files() -> None:
    close_descriptor, connect_database = os.close, sqlite3.connect

    def add_preemption(function: Callable[..., Any]) -> Callable[..., Any]:
        def call_function(*arguments: Any, **options: Any) -> Any:
            kernel.enter_system_call()
            return function(*arguments, **options)

        return call_function

    def track_descriptor(function: Callable[..., int]) -> Callable[..., int]:
        def open_descriptor(*arguments: Any, **options: Any) -> int:
            descriptor = function(*arguments, **options)
            if kernel.thread is not None:
                release = functools.partial(close_if_same_file, descriptor, os.fstat(descriptor))
                kernel.process.resources[descriptor] = release
            return descriptor

        return open_descriptor

    duplicate_descriptor = track_descriptor(os.dup)

    def duplicate_if_permitted(descriptor: int) -> int:
        if kernel.thread is None:
            return duplicate_descriptor(descriptor)
        if kernel.process.machine.is_out_of_descriptors:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        kernel.process.duplicated_descriptors.add(duplicate := duplicate_descriptor(descriptor))
        return duplicate

    def close_if_same_file(descriptor: int, status: os.stat_result) -> None:
        with contextlib.suppress(OSError):  # A file object may have taken and closed it.
            if os.path.samestat(status, os.fstat(descriptor)):
                close_descriptor(descriptor)

    def close_tracked_descriptor(descriptor: int) -> None:
        if kernel.thread is not None:
            kernel.process.resources.pop(descriptor, None)
            kernel.process.duplicated_descriptors.discard(descriptor)
        close_descriptor(descriptor)

    def connect_tracked_database(*arguments: Any, **options: Any) -> sqlite3.Connection:
        database = connect_database(*arguments, factory=_Database, **options)
        kernel.process.resources[database] = database.close
        return database

    os.open = add_preemption(track_descriptor(os.open))
    os.dup = duplicate_if_permitted
    os.close = close_tracked_descriptor
    os.pwritev, os.posix_fallocate = _require_space(os.pwritev), _require_space(os.posix_fallocate)
    for name in ("dup", "pread", "preadv", "pwrite", "pwritev", "rename"):
        setattr(os, name, add_preemption(getattr(os, name)))
    fcntl.flock = add_preemption(fcntl.flock)
    os.fsync = lambda descriptor: _wait_for_disk()
    sqlite3.connect = connect_tracked_database
    shutil.disk_usage = _get_disk_usage
    memory_files = importlib.import_module("weightcast.system.memory_files")
    memory_files.create_anonymous_file = track_descriptor(memory_files.create_anonymous_file)


_hashes: dict[int, tuple[int, object]] = {}  # The reference keeps the address from being reused.


def _get_repeatable_hash(instance: object) -> int:
    return _hashes.setdefault(id(instance), (len(_hashes), instance))[0]


class _Token:
    __hash__ = _get_repeatable_hash


@contextlib.contextmanager
def _create_temporary_directory(parent: Path | None, prefix: str) -> Iterator[Path]:
    """Starts no reaper: the wait for a real process would make the trace depend on its speed."""
    with tempfile.TemporaryDirectory(prefix=prefix, dir=parent) as directory:
        yield Path(directory)


def _import_weightcast() -> None:
    importlib.import_module("weightcast.system.threads").ThreadPool = threads.ThreadPool
    from weightcast.agent import cpu_load
    from weightcast.agent.write_watcher import WriteWatcher
    from weightcast.archive import pack_writer
    from weightcast.broadcast import pacer
    from weightcast.system import available_memory, control_group, reaper, runtime
    from weightcast.worker import load_meter

    def get_boot_id() -> str:
        return f"{kernel.process.machine.ip_address} {kernel.process.machine.boot_count}"

    runtime.read_boot_id = get_boot_id
    importlib.import_module("weightcast.log.lease_file").MARKER_DIRECTORY = Path()  # Of the run.
    reaper.create_temporary_directory = _create_temporary_directory
    WriteWatcher.add_files = lambda *arguments: None  # Other programs use up inotify's limits.
    available_memory.read_available_memory_bytes = lambda: DISK_BYTES
    control_group.PROCESS_DIRECTORY = Path(os.devnull)  # No machine has a control group.
    cpu_load.STAT_PATH = SimpleNamespace(read_text=_format_processor_times)
    load_meter.SCHEDSTAT_PATH = SimpleNamespace(read_text=_format_scheduler_statistics)
    pacer.Pacer._thread_state = property(lambda _: kernel.thread.state, lambda *arguments: None)
    pack_writer._sync_file_range = lambda *arguments: kernel.enter_system_call()
    importlib.import_module("tests.simulation.cluster")
    from weightcast.api import resume_token

    resume_token._hash_boot_id = resume_token._hash_boot_id.__wrapped__  # Cached per interpreter.
    # An address as a hash would make the order of a set differ between runs.
    for name, module in list(sys.modules.items()):
        if name.startswith("weightcast."):
            for value in list(vars(module).values()):
                is_own_class = isinstance(value, type) and value.__module__ == name
                if is_own_class and value.__hash__ is object.__hash__:
                    value.__hash__ = _get_repeatable_hash
            module.object = _Token
