"""A second implementation of the payload that the lab derives from an idempotency key."""

import hashlib
import json
import struct

ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
WORD_MASK = 0xFFFFFFFF
BLOCK_BYTES = 64
# The generator spends one word on each of the digest's 20 bytes.
DIGEST_STREAM_BYTES = 80


def generate_chacha12_block(seed: bytes, counter: int) -> bytes:
    initial = [*struct.unpack("<12I", b"expand 32-byte k" + seed), counter, 0, 0, 0]
    state = initial.copy()
    for round_index in range(12):
        for column in range(4):
            a, b, c, d = (4 * row + (column + row * (round_index % 2)) % 4 for row in range(4))
            for x, y, z, shift in ((a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)):
                state[x] = (state[x] + state[y]) & WORD_MASK
                word = state[z] ^ state[x]
                state[z] = (word << shift | word >> (32 - shift)) & WORD_MASK
    words = [(word + first) & WORD_MASK for word, first in zip(state, initial, strict=True)]
    return struct.pack("<16I", *words)


def build_payload(key: str, payload_bytes: int = 0) -> str:
    """Return the statement about `key`, padded to `payload_bytes`."""
    seed, block_count = hashlib.sha256(key.encode()).digest(), payload_bytes // BLOCK_BYTES + 2
    stream = b"".join(generate_chacha12_block(seed, index) for index in range(block_count))
    predicate = {"x": ""}
    statement = {
        "_type": "https://in-toto.io/Statement/v1",
        "subject": [{"name": key, "digest": {"sha1": stream[:DIGEST_STREAM_BYTES:4].hex()}}],
        "predicateType": "urn:lab:v1",
        "predicate": predicate,
    }
    encoder = json.JSONEncoder(separators=(",", ":"))
    padding_bytes = max(0, payload_bytes - len(encoder.encode(statement)))
    padding = stream[DIGEST_STREAM_BYTES:][:padding_bytes]
    predicate["x"] = "".join(ALPHABET[byte % len(ALPHABET)] for byte in padding)
    return encoder.encode(statement)
