"""Groups an audit file's claims by version on disk, so that memory stays at 16 bytes per record."""

import gzip
import io
import json
import os
import sys
import tempfile
import zlib
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO, cast

import msgspec

from weightcast.audit.records import (
    Claim,
    InconsistentRecordError,
    InvalidRecordError,
    parse_record,
)
from weightcast.audit.report import AuditReport, Finding, Outcome
from weightcast.config import MIB
from weightcast.format.version_key import VersionKey

GZIP_FIRST_BYTE = b"\x1f"  # No JSON text starts with it.
MAX_LINE_LENGTH = 256 * MIB
MAX_BATCH_CLAIM_COUNT = 256


def read_lines(path: Path) -> Iterator[str]:
    """Yield the lines of `path`, which may be `-` for standard input, and may hold gzip."""
    with ExitStack() as stack:
        file = sys.stdin.buffer if str(path) == "-" else stack.enter_context(path.open("rb"))
        try:
            if cast(io.BufferedReader, file).peek(1).startswith(GZIP_FIRST_BYTE):
                file = cast(BinaryIO, stack.enter_context(gzip.GzipFile(fileobj=file)))
            encoding = json.detect_encoding(cast(io.BufferedReader, file).peek(4)[:4])
            # An undecodable byte becomes a surrogate, which invalidates its own line only.
            text = io.TextIOWrapper(file, encoding, errors="surrogateescape")
            while line := text.readline(MAX_LINE_LENGTH):
                yield line
        except (UnicodeError, EOFError, gzip.BadGzipFile, zlib.error) as error:
            raise InvalidRecordError(f"cannot read {path}: {error}") from error


class ClaimSpool:
    def __init__(self, directory: Path | None, default_model: str) -> None:
        self.token_counts: Counter[VersionKey] = Counter()  # To recompute.
        self._default_model = default_model
        self.line_count = 0  # Excludes blank lines.
        self.engine_names: set[str] = set()
        self._file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115  Closed by `close`.
        # Each has an offset and a size per claim.
        self._ranges: dict[VersionKey, array[int]] = defaultdict(lambda: array("Q"))
        self._size = 0

    def close(self) -> None:
        self._file.close()

    def add_line(self, line: str, line_number: int, report: AuditReport) -> None:
        """Store the line's claims, or add to `report` why it has none."""
        if not (line := line.strip().removeprefix("\ufeff")):  # Concatenated files repeat the BOM.
            return
        if line_number == 1 and line.startswith("["):
            raise InvalidRecordError(
                "the file is a JSON array, not JSON Lines: convert it with `jq -c '.[]'`"
            )
        self.line_count += 1
        try:
            claims = parse_record(line, line_number, self._default_model)
        except InconsistentRecordError as error:
            return report.add_finding(Finding(line_number, None, Outcome.MISMATCHED, str(error)))
        except InvalidRecordError as error:
            return report.add_finding(Finding(line_number, None, Outcome.INVALID, str(error)))
        if not claims:
            message = "the response has no tokens to check"
            return report.add_finding(Finding(line_number, None, Outcome.SKIPPED, message))
        for claim in claims:
            size = self._file.write(msgspec.json.encode(claim))
            key = VersionKey(claim.model, claim.version)
            self._ranges[key].extend((self._size, size))
            self._size += size
            self.token_counts[key] += claim.request.max_tokens
            self.engine_names.add(str(claim.engine_parameters.get("engine"))[:64])

    def read_batches(self, key: VersionKey, batch_token_count: int) -> Iterator[list[Claim]]:
        self._file.flush()
        decoder = msgspec.json.Decoder(Claim)
        ranges = iter(self._ranges[key])
        batch: list[Claim] = []
        token_count = 0
        for offset, size in zip(ranges, ranges, strict=True):
            batch.append(decoder.decode(os.pread(self._file.fileno(), size, offset)))
            token_count += batch[-1].request.max_tokens
            if token_count >= batch_token_count or len(batch) >= MAX_BATCH_CLAIM_COUNT:
                yield batch
                batch, token_count = [], 0
        if batch:
            yield batch
