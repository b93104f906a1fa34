"""What a peer that holds the fleet token could send to the other nodes of a test."""

import struct

from xxhash import xxh3_128_digest

# The first 32 bytes of XXH3's default secret: the keys of the first lane of four stripes.
_LANE_KEYS = struct.unpack(
    "<4Q", bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f")
)
_STRIPE_SIZE = 64
_LOW = 2**32 - 1


def create_checksum_collision(content):
    """Return other bytes with the same XXH3-128, which is not a cryptographic hash.

    Within a block, a lane only sums its words, and the products of the halves of `word ^ key`.
    Two words here restore the sum of products, and two with a zero half restore the sum of words.
    """
    offsets = [index * _STRIPE_SIZE for index in range(len(_LANE_KEYS))]
    words = [struct.unpack_from("<Q", content, offset)[0] for offset in offsets]
    keyed = [word ^ key for word, key in zip(words, _LANE_KEYS, strict=True)]
    quotient, remainder = divmod(sum((x >> 32) * (x & _LOW) for x in keyed) % 2**64, _LOW)
    first, second = (_LOW << 32 | quotient) ^ _LANE_KEYS[0], (1 << 32 | remainder) ^ _LANE_KEYS[1]
    fixed_low, fixed_high = _LANE_KEYS[2] & _LOW, _LANE_KEYS[3] & ~_LOW
    difference = (sum(words) - first - second - fixed_low - fixed_high) % 2**64
    new_words = first, second, difference & ~_LOW | fixed_low, fixed_high | difference & _LOW
    result = bytearray(content)
    for offset, word in zip(offsets, new_words, strict=True):
        struct.pack_into("<Q", result, offset, word)
    assert result != content and xxh3_128_digest(result) == xxh3_128_digest(content)
    return result


class ForgedSource:
    """Sends `forgeries[index]`, a header and a payload, in the place of those of `upload`."""

    def __init__(self, upload, forgeries):
        self.manifest, self.base_update_id = upload.manifest, upload.base_update_id
        self._upload, self._forgeries = upload, forgeries

    def read_payload(self, index, base_update_id):
        return self._forgeries.get(index) or self._upload.read_payload(index, base_update_id)

    def check_chunk(self, index):
        pass
