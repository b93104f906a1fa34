"""A changed message must come with a new protocol version, or a rolling upgrade stalls.

`python -m tests.operations.test_wire_format` prints the fingerprint of the present messages.
"""

import enum
import hashlib
import importlib
from pathlib import Path

import msgspec

import weightcast
from weightcast.broadcast import streams
from weightcast.transport import framing
from weightcast.transport.handshake import PROTOCOL_VERSION

# By protocol version. Those up to 5 omit enumerations and named tuples.
FINGERPRINTS = {
    2: "de015e5023091be7",
    3: "3a6633c5d96ebd89",
    4: "d4a1e53b15a199aa",
    5: "122179afdf1bbf32",
    6: "a90f9545716d0bd6",
    7: "77011b1e74702c3e",
    8: "50ca94e35f451ec4",
    9: "88360b94f66d317b",
    10: "ed3bef2f88d5598f",
}
OTHER_MODULES = (
    "fleet.adapter_hosts",
    "format.chunk_table",
    "format.encoding",
    "format.manifest",
    "format.partition",
    "log.entry",
    "versions.state",
    "transport.bulk",
)


def describe_messages():
    paths = Path(weightcast.__file__).parent.glob("*/messages.py")
    for name in (*OTHER_MODULES, *(f"{path.parent.name}.messages" for path in paths)):
        module = importlib.import_module(f"weightcast.{name}")
        for value in vars(module).values():
            if not isinstance(value, type) or value.__module__ != module.__name__:
                continue
            if isinstance(value, msgspec.StructMeta):
                fields = [(f.encode_name, str(f.type)) for f in msgspec.structs.fields(value)]
                yield f"{value.__name__} {value.__struct_config__.array_like} {fields}"
            elif issubclass(value, enum.Enum):
                yield f"{value.__name__} {[(member.name, member.value) for member in value]}"
            elif issubclass(value, tuple):
                yield f"{value.__name__} {value._fields}"


def compute_fingerprint():
    lines = [streams._HEADER.format, framing._HEADER.format, *sorted(describe_messages())]
    return hashlib.sha256("\n".join(lines).encode()).hexdigest()[:16]


def test_the_messages_are_those_of_the_protocol_version():
    fingerprint = compute_fingerprint()
    assert fingerprint == FINGERPRINTS.get(PROTOCOL_VERSION), (
        "the wire format changed: unless the last release can still exchange every message with "
        f"this one, raise handshake.PROTOCOL_VERSION. Then record {fingerprint=} in FINGERPRINTS"
    )


if __name__ == "__main__":
    print(compute_fingerprint())
