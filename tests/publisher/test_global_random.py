"""weightcast leaves the default generator of `random` to the program that imports it."""

import random
import re
from pathlib import Path

import numpy

import weightcast


def test_publish_leaves_the_default_generator_unchanged(cluster):
    state = random.getstate()
    with weightcast.Publisher() as publisher:
        publisher.publish({"weight": numpy.ones(8)})
    assert random.getstate() == state


def test_no_module_calls_the_default_generator():
    pattern = re.compile(r"(?<![\w.])random\.[a-z]+\(")
    paths = list(Path(weightcast.__file__).parent.rglob("*.py"))
    assert paths
    assert [path.name for path in paths if pattern.search(path.read_text())] == []
