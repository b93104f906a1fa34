"""Constructs two chunks that differ in two bytes and have the same XXH3-128."""

import random

from xxh3_kernels import DEFAULT_SECRET
from xxhash import xxh3_128_hexdigest


def main() -> None:
    original = bytearray(random.Random(0).randbytes(256 << 10))
    # In lane 0 of stripes 0 and 1, the high half equals the secret's, so both products are 0.
    original[4:8], original[68:72] = DEFAULT_SECRET[4:8], DEFAULT_SECRET[12:16]
    modified = original.copy()
    # The lane's sum of words does not depend on their order.
    modified[0], modified[64] = original[64], original[0]
    print(f"contents are equal: {original == modified}")
    print(xxh3_128_hexdigest(original), xxh3_128_hexdigest(modified), sep="\n")


if __name__ == "__main__":
    main()
