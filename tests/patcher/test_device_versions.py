"""`DeviceVersions` on a real agent."""

import asyncio
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import weightcast
from tests.agent.test_content_recheck import flip_last_bit
from tests.support.cluster import wait_until, wait_until_async
from tests.support.host import install_version, open_host
from tests.support.patching import (
    DEVICES,
    assert_equal_bits,
    create_random_tensor,
    start_learner,  # noqa: F401
)
from weightcast.patcher.destination import Destination
from weightcast.patcher.tensor_copy import TensorCopy


def create_tensors(seed=0):
    return {
        "embedding": create_random_tensor((700, 512), torch.bfloat16, seed),
        "scales": create_random_tensor((301, 77), torch.float8_e4m3fn, seed),
        "mask": create_random_tensor((5,), torch.bool, seed),
        "empty": torch.zeros(0, 3),
        "step": torch.tensor(seed),
    }


@pytest.fixture
def learner(start_learner):  # noqa: F811
    (learner := start_learner()).publish_tensors(create_tensors())
    return learner


def open_versions(learner, device="cpu", **options):
    versions = weightcast.DeviceVersions(learner.agent.data_directory, device, **options)
    versions.wait_for_version()
    return versions


def assert_pin_holds(learner, pin):
    assert pin.tensors.keys() == learner.tensors[pin.version].keys()
    for name, expected in learner.tensors[pin.version].items():
        assert_equal_bits(pin.tensors[name], expected)


def assert_served(learner, versions, version):
    assert versions.wait_for_version(version) == version
    with versions.pin_current_version() as pin:
        assert pin.version == version
        assert {tensor.device for tensor in pin.tensors.values()} == {versions.device}
        assert_pin_holds(learner, pin)
        return pin.update_result


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("count", [1, 2])
def test_each_kind_of_update_arrives(learner, device, count):
    with open_versions(learner, device, max_resident_versions=count) as versions:
        for _ in range(4):
            result = assert_served(learner, versions, learner.publish_steps())
        assert 0 < result.written_bytes < 0.2 * result.verified_bytes
        assert_served(learner, versions, learner.publish_tensors(create_tensors(seed=1)))
        tensors = create_tensors(seed=2) | {"head": torch.ones(9)}
        assert_served(learner, versions, learner.publish_tensors(tensors, allow_schema_change=True))
        learner.tensors[version := weightcast.roll_back_to(2).version] = learner.tensors[2]
        assert_served(learner, versions, version)
    with pytest.raises(weightcast.RequestRefusedError, match="closed"):
        versions.pin_current_version()


def test_pins_keep_their_tensors_and_bound_the_lag(learner):
    with open_versions(learner) as versions:
        first = versions.pin_current_version()
        for _ in range(4):  # The other copy is updated in place, and the host evicts version 1.
            assert_served(learner, versions, learner.publish_steps())
        second = versions.pin_current_version()
        learner.publish_steps(3)
        assert_served(learner, versions, second.version)
        version = learner.publish_steps()
        with pytest.raises(weightcast.RequestRefusedError, match=r"pin_counts=\[1, 1\]") as error:
            versions.pin_current_version()
        assert error.value.code == "version_lag_exceeded"
        for pin in (first, second):
            assert_pin_holds(learner, pin)
            pin.check()
        first.release()
        assert not first.is_valid() and second.is_valid()
        assert_served(learner, versions, version)
        assert_pin_holds(learner, second)


def test_a_single_copy_waits_for_its_pins(learner):
    with open_versions(learner, max_resident_versions=1) as versions:
        with versions.pin_current_version() as pin:
            version = learner.publish_steps()

            def is_refusing():
                try:
                    versions.pin_current_version(timeout_seconds=0).release()
                except weightcast.RequestRefusedError:
                    return True

            wait_until(is_refusing)
            assert_pin_holds(learner, pin)
        assert_served(learner, versions, version)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("count", [1, 2, 3])
def test_concurrent_readers_see_only_whole_versions(learner, device, count):
    is_done = threading.Event()

    def read_versions(seed):
        generator, last_version = random.Random(seed), 0
        while not is_done.is_set():
            try:
                pin = versions.pin_current_version()
            except weightcast.RequestRefusedError:
                continue
            with pin:
                assert pin.version >= last_version
                wait_until(lambda pin=pin: pin.version in learner.tensors)
                is_done.wait(generator.expovariate(50))
                assert_pin_holds(learner, pin)
                last_version = pin.version
        return last_version

    versions = open_versions(learner, device, max_resident_versions=count)
    with versions, ThreadPoolExecutor() as pool:
        futures = [pool.submit(read_versions, seed) for seed in range(3)]
        try:
            assert_served(learner, versions, learner.publish_steps(12))
        finally:
            is_done.set()
        assert all(future.result() for future in futures)


def test_a_copy_that_fails_its_verification_is_never_served(learner, monkeypatch):
    with open_versions(learner, max_resident_versions=1) as versions:
        with monkeypatch.context() as context:
            context.setattr(Destination, "write_patch", lambda *_: None)
            context.setattr(Destination, "copy_bits", lambda *_: None)
            version = learner.publish_steps()
            wait_until(lambda: versions._load_error)
            with pytest.raises(weightcast.RequestRefusedError, match="embedding"):
                versions.pin_current_version()
        assert_served(learner, versions, version)


def test_a_version_that_is_revoked_during_its_load_is_never_served(learner, monkeypatch):
    load_tensors = TensorCopy.load_tensors

    def load_and_revoke(*arguments):
        monkeypatch.setattr(TensorCopy, "load_tensors", load_tensors)
        result = load_tensors(*arguments)
        learner.tensors[weightcast.roll_back_to(1).version] = learner.tensors[1]
        weightcast.revoke_version(2)
        wait_until(lambda: learner.versions.revocations.find_error(2))
        return result

    with open_versions(learner) as versions:
        monkeypatch.setattr(TensorCopy, "load_tensors", load_and_revoke)
        learner.publish_steps()
        assert versions.wait_for_version(2) == 3
        assert_served(learner, versions, 3)
        first = versions.pin_current_version()
        learner.publish_steps()
        weightcast.revoke_version(3)
        wait_until(lambda: not first.is_valid())
        with pytest.raises(weightcast.PinRevokedError), first:
            assert_pin_holds(learner, first)


@pytest.mark.parametrize("erase_data", [False, True])
def test_updates_continue_after_a_restart_of_the_agent(learner, erase_data):
    with open_versions(learner) as versions:
        pin = versions.pin_current_version()
        learner.agent.restart(erase_data=erase_data)
        assert_served(learner, versions, learner.publish_steps(2))
        assert_pin_holds(learner, pin)


async def test_a_copy_of_a_changed_slot_does_not_outlive_it(tmp_path):
    async with open_host(tmp_path) as host:
        await install_version(host, 1)
        flip_last_bit(host.get_data(1))
        with weightcast.DeviceVersions(tmp_path, "cpu") as versions:
            await asyncio.to_thread(versions.wait_for_version)
            pin = versions.pin_current_version()
            await install_version(host, 2)
            await wait_until_async(lambda: host._get_reports()[0].lease_version == 2)
            await host.evict(1, 5.0)
            assert not pin.is_valid()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"device": "cuda:99"}, "cuda:99"),
        ({"device": "gpu"}, "gpu"),
        ({"device": "meta"}, "meta"),
        ({"device": "cpu", "max_resident_versions": 0}, "max_resident_versions=0"),
    ],
)
def test_invalid_arguments_are_named(tmp_path, options, message):
    with pytest.raises(weightcast.ConfigurationError, match=message):
        weightcast.DeviceVersions(tmp_path, **options)


def test_reported_loads_follow_the_head_while_a_copy_holds_an_old_version(learner):
    for seed in (1, 2, 3):
        learner.publish_tensors(create_tensors(seed))
    with open_versions(learner, reports_loads=True) as versions:
        with versions.pin_old_version(1) as pin:
            learner.publish_tensors(create_tensors(4))
            learner.publisher.wait_for_fleet(5)
            assert_served(learner, versions, 5)
            assert pin.version == 1
            assert_pin_holds(learner, pin)
            with pytest.raises(weightcast.OperationTimeoutError, match="cannot pin version=2"):
                versions.pin_old_version(2, timeout_seconds=1)
        with versions.pin_old_version(2) as pin:
            assert_pin_holds(learner, pin)
        assert_served(learner, versions, 5)


def test_close_ends_the_wait_for_a_free_copy(learner):
    learner.publish_tensors(create_tensors(1))
    with open_versions(learner) as versions, ThreadPoolExecutor(1) as executor:
        versions.wait_for_version(2)
        versions.pin_old_version(1)
        learner.publish_tensors(create_tensors(2))
        versions.wait_for_version(3)
        future = executor.submit(versions.pin_old_version, 2, timeout_seconds=30)
        wait_until(lambda: 2 in versions._versions._create_report().retained_versions)
        versions.close()
        with pytest.raises(weightcast.RequestRefusedError, match="is closed"):
            future.result()
