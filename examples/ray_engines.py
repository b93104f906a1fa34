"""A learner, two engines and a router as Ray actors. weightcast moves only the weights.

    weightcast cluster up --agent-count 2 --workers-per-agent 0 --environment-file cluster.env
    # In another shell, with ray installed. `cluster up` prints the DIRECTORY of the agents:
    source cluster.env
    python examples/ray_engines.py DIRECTORY/agent0 DIRECTORY/agent1

The policy picks one of 8 actions, and the last is the best. At the end, an engine evaluates the
first version, which its host has evicted by then.
"""

import argparse
import logging
import threading
import time

import numpy
import ray

import weightcast

ACTION_COUNT = 8
SAMPLE_COUNT = 256
LEARNING_RATE = 8.0
REWARDS = numpy.linspace(0.0, 1.0, ACTION_COUNT)
RETRY_SECONDS = 0.1
ROUTING_TIMEOUT_SECONDS = 60.0


def compute_probabilities(logits):
    exponentials = numpy.exp(logits - logits.max())
    return exponentials / exponentials.sum()


@ray.remote
class Learner:
    def __init__(self):
        self.publisher = weightcast.Publisher()
        self.logits = numpy.zeros(ACTION_COUNT)

    def publish_weights(self):
        """Return the version once both engines have loaded it."""
        version = self.publisher.publish({"logits": self.logits}).version
        self.publisher.wait_for_fleet(version)
        return version

    def train_step(self, actions):
        advantages = REWARDS[actions] - REWARDS[actions].mean()
        self.logits += (
            LEARNING_RATE * numpy.bincount(actions, advantages, ACTION_COUNT) / len(actions)
        )


@ray.remote
class Engine:
    def __init__(self, agent_directory, name):
        self.versions = weightcast.LocalVersions(agent_directory, name=name)
        self.versions.report_loaded_version(0)  # From now on, `wait_for_fleet` waits for it.
        self.lock, self.pin, self.logits = threading.Lock(), None, None
        self.random = numpy.random.default_rng(list(name.encode()))
        self.has_changed = threading.Event()
        self.versions.add_change_callback(self.has_changed.set)
        threading.Thread(target=self.load_forever, daemon=True).start()

    def load_forever(self):
        while True:
            self.has_changed.clear()
            try:
                version = self.versions.get_current_version()
                if not (self.pin and self.pin.version == version and self.pin.is_valid()):
                    self.load_version(self.versions.pin_version(version))
            except weightcast.RequestRefusedError as error:
                logging.debug("the host is not ready: %s", error)
            self.has_changed.wait(1.0)

    def load_version(self, pin):
        try:
            logits = pin.load_tensors()["logits"].to_numpy().copy()
            pin.check()
        except Exception as error:
            self.versions.report_load_failure(pin.version, error)
            return pin.release()
        with self.lock:
            previous_pin, self.pin, self.logits = self.pin, pin, logits
            # It may keep serving this version while it loads the next.
            self.versions.report_state(lease_version=pin.version)
        self.versions.report_loaded_version(pin.version)
        if previous_pin:
            previous_pin.release()

    def sample_actions(self):
        with self.lock:
            self.versions.check_admission(self.pin.version if self.pin else 0)
            probabilities = compute_probabilities(self.logits)
            actions = self.random.choice(ACTION_COUNT, SAMPLE_COUNT, p=probabilities)
            self.pin.check()
            return self.pin.version, actions

    def evaluate_version(self, version):
        """Return the expected reward of a number or a tag."""
        with self.versions.pin_old_version(version) as pin:
            return compute_probabilities(pin.load_tensors()["logits"].to_numpy()) @ REWARDS


@ray.remote
class Router:
    def __init__(self, engines):
        self.engines = engines

    def sample_actions(self):
        """The engines take turns. One that refuses or has exited is skipped."""
        deadline = time.monotonic() + ROUTING_TIMEOUT_SECONDS
        while True:
            self.engines.append(engine := self.engines.pop(0))
            try:
                return ray.get(engine.sample_actions.remote(), timeout=ROUTING_TIMEOUT_SECONDS)
            except (weightcast.GenerationError, ray.exceptions.RayActorError):
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_SECONDS)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("agent_directories", nargs="+", metavar="AGENT_DIRECTORY")
    parser.add_argument("--steps", type=int, default=8)
    arguments = parser.parse_args()
    directories = arguments.agent_directories
    ray.init(num_cpus=len(directories) + 2, include_dashboard=False, object_store_memory=100 << 20)
    engines = [Engine.remote(path, f"ray-{index}") for index, path in enumerate(directories)]
    learner, router = Learner.remote(), Router.remote(engines)
    ray.get([engine.__ray_ready__.remote() for engine in engines])
    weightcast.tag_version(ray.get(learner.publish_weights.remote()), "first", move=True)
    for step in range(arguments.steps):
        sampled_version, actions = ray.get(router.sample_actions.remote())
        ray.get(learner.train_step.remote(actions))
        version = ray.get(learner.publish_weights.remote())
        print(f"{step=} {sampled_version=} reward={REWARDS[actions].mean():.2f}", flush=True)
    for name in ("first", version):
        reward = ray.get(engines[0].evaluate_version.remote(name))
        print(f"evaluation: version={name} reward={reward:.2f}")


if __name__ == "__main__":
    main()
