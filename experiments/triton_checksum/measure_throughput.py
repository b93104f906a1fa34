"""Times the checksums of a GPU buffer of bf16 weights beside a device copy, and verifies them."""

import argparse
import statistics
import time
from collections.abc import Callable
from functools import partial

import torch
from check_checksums import KIB, MIB, compute_expected_checksums
from xxh3_kernels import compute_checksums

RUN_COUNT = 9


def measure_alternately(byte_count: int, functions: dict[str, Callable[[], object]]) -> None:
    """Print wall times, which include the launches and the transfer of the result to the host."""
    durations: dict[str, list[float]] = {name: [] for name in functions}
    for _ in range(1 + RUN_COUNT):
        for name, function in functions.items():
            torch.cuda.synchronize()
            start = time.perf_counter()
            function()
            torch.cuda.synchronize()
            durations[name].append((time.perf_counter() - start) * 1e3)
    for name, (_, *milliseconds) in durations.items():
        median = statistics.median(milliseconds)
        print(
            f"{byte_count / 1e9:.3f} GB, {name}: {median:.3f} ms ({min(milliseconds):.3f}-"
            f"{max(milliseconds):.3f}), {byte_count / median / 1e6:.0f} GB/s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-gb", type=float, default=15)
    element_count = int(parser.parse_args().size_gb * 1e9) // 2
    weights = torch.empty(element_count, dtype=torch.bfloat16, device="cuda").normal_(0, 0.02)
    print(torch.cuda.get_device_name())
    for source in (weights.view(torch.uint8), weights.view(torch.uint8)[: 256 * MIB]):
        compute_large_chunks = partial(compute_checksums, source, 16 * MIB)
        variants = {
            "16 MiB chunks": compute_large_chunks,
            "256 KiB chunks": partial(compute_checksums, source, 256 * KIB),
        }
        for name, values in (("unroll_factor", (1, 8, 64)), ("blocks_per_program", (64, 128))):
            for value in values:
                variants[f"{name}={value}"] = partial(compute_large_chunks, **{name: value})
        host_copy = source.cpu()
        expected = {
            size: compute_expected_checksums(host_copy, size) for size in (16 * MIB, 256 * KIB)
        }
        for name, variant in variants.items():
            if variant() != expected[variant.args[1]]:
                raise SystemExit(f"mismatch: {name=} {len(source)=}")
        copy_source = partial(torch.empty_like(source).copy_, source)
        measure_alternately(len(source), {"device copy": copy_source, **variants})
    print("every checksum equals xxhash")


if __name__ == "__main__":
    main()
