"""A cluster of one host, and a learner whose torch tensors change a little in each version."""

import pytest
import torch

import weightcast
from weightcast.patcher.bits import view_bits
from weightcast.patcher.checkpoint import Checkpoint

DEVICES = [
    "cpu",
    pytest.param(
        "cuda:0",
        marks=[pytest.mark.gpu, pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU")],
    ),
]
if hasattr(torch, "simulated"):  # See simulated_device.py.
    DEVICES = ["simulated:0"]


def create_random_tensor(shape, dtype, seed=0):
    generator = torch.Generator().manual_seed(seed)
    return (torch.randn(shape, generator=generator) * 20).to(dtype)


def perturb_tensor(tensor, fraction, seed):
    """Return a copy in which `fraction` of the elements have another lowest bit."""
    generator = torch.Generator().manual_seed(seed)
    is_changed = torch.rand(tensor.shape, generator=generator) < fraction
    return (view_bits(tensor) ^ is_changed).view(tensor.dtype)


def assert_equal_bits(actual, expected):
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
    assert torch.equal(view_bits(actual).cpu(), view_bits(expected))


class Learner:
    def __init__(self, cluster, publisher, versions):
        self.cluster, self.publisher, self.versions = cluster, publisher, versions
        [self.agent] = cluster.agents
        self.tensors = {}  # By version.

    def publish_tensors(self, tensors, **options):
        """Return the version once the host has it."""
        version = self.publisher.publish(tensors, **options).version
        self.tensors[version] = tensors
        self.versions.wait_for_version(version)
        return version

    def publish_steps(self, count=1, fraction=0.01):
        for _ in range(count):
            version, tensors = max(self.tensors.items())
            version = self.publish_tensors(
                {name: perturb_tensor(item, fraction, version) for name, item in tensors.items()}
            )
        return version

    def load_version(self, patcher, version):
        with self.versions.pin_version(version) as pin:
            return patcher.apply_update(patcher.stage_update(Checkpoint(pin.directory)))


@pytest.fixture
def start_learner(start_cluster):
    def start(**spec_fields):
        defaults = {"origin_count": 1, "agent_count": 1, "workers_per_agent": 0, "gateway_count": 0}
        cluster = start_cluster(**defaults | spec_fields)
        resources.append(publisher := weightcast.Publisher())
        resources.append(versions := weightcast.LocalVersions(cluster.agents[0].data_directory))
        return Learner(cluster, publisher, versions)

    resources = []
    yield start
    for resource in resources:
        resource.close()
