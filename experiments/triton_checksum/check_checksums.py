"""Compares the kernels with the xxhash package, on a GPU or with TRITON_INTERPRET=1 on the CPU."""

import os
import random

import torch
from xxh3_kernels import compute_checksums
from xxhash import xxh3_128_digest

KIB, MIB = 1 << 10, 1 << 20
IS_INTERPRETED = os.environ.get("TRITON_INTERPRET") == "1"
# Around the boundaries of the short algorithms, of a stripe, of a block and of the unrolled loop.
BOUNDARY_LENGTHS = [
    boundary + difference
    for boundary in (1, 16, 128, 240, 256, 960, KIB, KIB + 64, 2 * KIB, 32 * KIB, 33 * KIB)
    for difference in (-1, 0, 1)
]


def compute_expected_checksums(source: torch.Tensor, chunk_size: int) -> bytes:
    content = source.cpu().numpy()
    offsets = range(0, len(content), chunk_size)
    return b"".join(xxh3_128_digest(content[offset : offset + chunk_size]) for offset in offsets)


def list_cases() -> list[tuple[int, int]]:
    """Return pairs of buffer size and chunk size."""
    cases = [(length, 256 * KIB) for length in BOUNDARY_LENGTHS]
    cases += [(4 * KIB + length, 2 * KIB) for length in BOUNDARY_LENGTHS if length < 2 * KIB]
    cases += [(512 * KIB + 241, 256 * KIB)]
    if not IS_INTERPRETED:
        generator = random.Random(0)
        cases += [(length, 256 * KIB) for length in range(4 * KIB + 2)]
        for chunk_size in (256 * KIB << shift for shift in range(7)):
            lengths = [*BOUNDARY_LENGTHS, chunk_size - 1, *generator.sample(range(chunk_size), 10)]
            cases += [(2 * chunk_size + length, chunk_size) for length in lengths]
    return cases


def main() -> None:
    torch.manual_seed(0)
    cases = list_cases()
    device = "cpu" if IS_INTERPRETED else "cuda"
    buffer = torch.empty(max(size for size, _ in cases) + 8, dtype=torch.uint8, device=device)
    fill_functions = {
        "random": buffer.random_,
        "0x00": buffer.zero_,
        "0xff": lambda: buffer.fill_(0xFF),
    }
    for content_name, fill_buffer in fill_functions.items():
        fill_buffer()
        # Triton compiles other loads for a pointer that is not aligned to 16 bytes.
        for offset in (0, 8):
            for size, chunk_size in cases:
                source = buffer[offset : offset + size]
                expected = compute_expected_checksums(source, chunk_size)
                if compute_checksums(source, chunk_size) != expected:
                    raise SystemExit(f"mismatch: {content_name=} {offset=} {size=} {chunk_size=}")
        print(f"{content_name}: {2 * len(cases)} buffers equal xxhash on {device}", flush=True)


if __name__ == "__main__":
    main()
