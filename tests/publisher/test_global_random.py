"""weightcast leaves the default generator of `random` to the program that imports it."""

import random

import numpy

import weightcast


def test_publish_leaves_the_default_generator_unchanged(cluster):
    state = random.getstate()
    with weightcast.Publisher() as publisher:
        publisher.publish({"weight": numpy.ones(8)})
    assert random.getstate() == state
