"""The checker judges each model by its own log and faults, and an adapter by both versions."""

import pytest
from msgspec.structs import replace

from tests.faults.checker import check_history
from tests.faults.history import (
    Completion,
    Fault,
    History,
    ModelSetup,
    Record,
    Revocation,
    Session,
    read_history,
)
from tests.faults.reference import Content, WeightsBuilder, compute_tokens
from tests.faults.test_checker import (
    GATEWAY,
    SETUP,
    TIMED_OUT_PUBLISH,
    build_weights,
    create_output,
    create_publish,
)

ADAPTER_BYTES = 4096
MODELS_SETUP = replace(
    SETUP,
    other_models=[
        ModelSetup(model="reference", model_bytes=SETUP.model_bytes),
        ModelSetup(model="math", model_bytes=ADAPTER_BYTES, base_model="default"),
    ],
)
ADAPTER_CONTENTS = {1: Content(2, base_version=1), 2: Content(4, base_version=2)}
PUBLISHES = [
    *map(create_publish, (1, 2)),
    create_publish(1, model="reference", content=Content(1, 5), digest="reference1"),
    *(create_publish(v, model="math", content=item) for v, item in ADAPTER_CONTENTS.items()),
]


def create_adapter_output(version: int, base_version: int, start: float, **fields) -> Completion:
    elements = WeightsBuilder(ADAPTER_BYTES).build_elements(ADAPTER_CONTENTS[version])
    arguments = "prompt", 0, 4, SETUP.step_read_bytes, memoryview(elements).cast("B")
    output = create_output(
        version,
        start,
        GATEWAY,
        model="math",
        last_token_time=start + 0.1,
        base_labels=[("default", base_version, f"digest{base_version}")],
        token_ids=compute_tokens(build_weights(base_version), *arguments),
    )
    return replace(output, **fields)


REFERENCE_OUTPUT = create_output(5, 3, model="reference", labels=[(1, "reference1")])
OUTPUT = create_adapter_output(1, 1, 3)
LEARNER_FAULT = Fault(kind="pause", targets=[], start=0)
CASES = {
    "correct outputs": ([REFERENCE_OUTPUT, OUTPUT, create_adapter_output(2, 2, 4)], set()),
    "weights of another model": (
        [replace(REFERENCE_OUTPUT, token_ids=create_output(1, 3).token_ids)],
        {"P1"},
    ),
    "name of another model": ([replace(REFERENCE_OUTPUT, reported_models=["default"])], {"P1"}),
    "session of another model": (
        [
            Session(session_id="a", version=1, start=2, end=2.1),
            replace(REFERENCE_OUTPUT, session_id="a"),
        ],
        {"P6"},
    ),
    "adapter without its base's name": ([replace(OUTPUT, base_labels=[])], {"P1"}),
    "adapter on another base": ([create_adapter_output(1, 2, 3)], {"P1"}),
    "adapter on another base than it names": (
        [create_adapter_output(1, 2, 3, base_labels=OUTPUT.base_labels)],
        {"P1"},
    ),
    "adapter that is not applied": (
        [replace(OUTPUT, token_ids=create_output(1, 3).token_ids)],
        {"P1"},
    ),
    "gateway that returns to an older adapter": (
        [create_adapter_output(2, 2, 2.6), OUTPUT],
        {"P3"},
    ),
    "outdated adapter": ([create_adapter_output(1, 1, 40)], {"P5"}),
    "adapter on a revoked base": (
        [Revocation(version=1, start=2.6, end=2.7, is_confirmed=True), OUTPUT],
        {"revocation"},
    ),
    "timeout with a fault of its learner": ([LEARNER_FAULT, TIMED_OUT_PUBLISH], set()),
    "timeout with a fault of another learner": (
        [replace(LEARNER_FAULT, model="reference"), TIMED_OUT_PUBLISH],
        {"availability"},
    ),
}


@pytest.mark.parametrize(("records", "expected"), CASES.values(), ids=CASES)
def test_checker_names_the_violated_promises(records: list[Record], expected: set[str], tmp_path):
    recorded = History(MODELS_SETUP, path := tmp_path / "history.jsonl")
    for record in [*PUBLISHES, *records]:
        recorded.add_record(replace(record))
    recorded.close()
    history = read_history(path)
    report = check_history(history)
    assert report.violated_promises == expected, report.format_violations()
