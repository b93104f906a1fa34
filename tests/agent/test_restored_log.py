"""A running host follows origins that were restored from a backup or recreated."""

import shutil

import numpy
import pytest

import weightcast
from tests.support.cluster import wait_until


def publish_value(cluster, value: float):
    origins = [origin.address for origin in cluster.origins]
    tokens = {
        f"{role}_token": cluster.variables[f"WEIGHTCAST_{role.upper()}_TOKEN"]
        for role in ("fleet", "publish")
    }
    with weightcast.Publisher(origins, **tokens) as publisher:
        return publisher.publish({"w": numpy.full(100, value)})


def wait_for_pin(versions, published):
    def pin_expected_version():
        try:
            pin = versions.pin_current_version()
        except weightcast.RequestRefusedError:
            return None
        return pin if pin.digest == published.digest else pin.release()

    pin = wait_until(pin_expected_version)
    assert pin.version == published.version
    return pin


@pytest.mark.parametrize("is_agent_stopped", [False, True])
def test_host_keeps_only_the_versions_of_the_restored_log(
    start_cluster, tmp_path, is_agent_stopped
):
    cluster = start_cluster(origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0)
    (origin,), (agent,) = cluster.origins, cluster.agents
    with weightcast.LocalVersions(agent.data_directory) as versions:
        first = publish_value(cluster, 1)
        kept_pin = wait_for_pin(versions, first)
        origin.terminate()
        shutil.copytree(origin.data_directory, tmp_path / "backup")
        origin.start()
        lost_pins = [wait_for_pin(versions, publish_value(cluster, value)) for value in (2, 3)]
        if is_agent_stopped:
            agent.terminate()
        origin.terminate()
        shutil.rmtree(origin.data_directory)
        shutil.copytree(tmp_path / "backup", origin.data_directory)
        origin.start()
        if is_agent_stopped:
            agent.start()

        wait_for_pin(versions, first)
        assert [pin.is_valid() for pin in (kept_pin, *lost_pins)] == [True, False, False]
        second = wait_for_pin(versions, publish_value(cluster, 12))
        assert (second.version, second.load_tensors()["w"].to_numpy()[0]) == (2, 12)


def test_host_names_a_recreated_cluster_and_then_follows_it(start_cluster):
    cluster = start_cluster(origin_count=1, agent_count=1, workers_per_agent=0, gateway_count=0)
    with weightcast.LocalVersions(cluster.agents[0].data_directory) as versions:
        activations = []
        versions.add_activation_callback(activations.append)
        lost_pin = wait_for_pin(versions, publish_value(cluster, 1))
        cluster.origins[0].restart(erase_data=True)
        assert cluster.run_command("init").returncode == 0
        wait_until(lambda: not lost_pin.is_valid() and versions.read_admission_record().agent_id)
        with pytest.raises(weightcast.RequestRefusedError, match="the cluster was recreated"):
            versions.pin_current_version()
        assert wait_for_pin(versions, publish_value(cluster, 11)).version == 1
        wait_until(lambda: activations == [1, 1])
