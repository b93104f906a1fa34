"""A pytest plugin that runs each test of UNIT_TESTED_DEFECTS with its defects."""

import pytest

from tests.simulation.defects import UNIT_TESTED_DEFECTS, inject_defect


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    test = metafunc.definition.nodeid.removeprefix("tests/")
    names = [name for name, defect in UNIT_TESTED_DEFECTS.items() if defect.test == test]
    metafunc.parametrize("injected_defect", names, indirect=True)


@pytest.fixture(autouse=True)
def injected_defect(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    inject_defect(request.param, monkeypatch)
