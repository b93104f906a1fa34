"""The part of a version that one host of a replica holds."""

import re

import msgspec

from weightcast.errors import ConfigurationError

MAX_PARTITION_COUNT = 256
MAX_REPLICA_NAME_LENGTH = 128


class Partition(msgspec.Struct, frozen=True, array_like=True, order=True):
    index: int
    count: int

    @classmethod
    def parse(cls, text: str) -> "Partition":
        match = re.fullmatch(r"([0-9]{1,9})/([0-9]{1,9})", text)
        if match is None or not int(match[1]) < int(match[2]) <= MAX_PARTITION_COUNT:
            raise ConfigurationError(
                f"partition={text[:40]!r} is not INDEX/COUNT with "
                f"0 <= INDEX < COUNT <= {MAX_PARTITION_COUNT}"
            )
        return cls(int(match[1]), int(match[2]))

    def __str__(self) -> str:
        return f"{self.index}/{self.count}"

    @property
    def is_whole(self) -> bool:
        return self.count == 1

    def includes(self, other: "Partition") -> bool:
        return self.is_whole or self == other


WHOLE_VERSION = Partition(0, 1)  # Every file, however many partitions the version has.


def validate_replica_name(replica: str, partition: Partition) -> None:
    if not replica and not partition.is_whole:
        raise ConfigurationError(f"--partition {partition} requires --replica NAME")
    if len(replica) > MAX_REPLICA_NAME_LENGTH or not replica.isprintable():
        raise ConfigurationError(
            f"replica={replica[:40]!r} is not up to {MAX_REPLICA_NAME_LENGTH} printable characters"
        )
