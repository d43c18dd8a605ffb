"""Section 5: curve operations, on libsodium. A point is its 32-byte compressed form."""

import base64
import hashlib
from collections.abc import Iterable, Mapping
from functools import reduce

from nacl import bindings
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = bytes([1]) + bytes(31)
BASE_POINT = bytes([0x58]) + bytes([0x66]) * 31


def decode_integer(encoded: bytes) -> int:
    return int.from_bytes(encoded, "little")


def hash_to_scalar(message: bytes) -> int:
    return decode_integer(hashlib.sha512(message).digest()) % GROUP_ORDER


def is_element(encoded: bytes) -> bool:
    """Return whether `encoded` is a canonical point of order exactly L."""
    return bindings.crypto_core_ed25519_is_valid_point(encoded)


def multiply_element(scalar: int, element: bytes) -> bytes:
    scalar %= GROUP_ORDER
    if scalar == 0:
        # libsodium reports the identity as an error, but a zero share is a possible input.
        return IDENTITY
    return bindings.crypto_scalarmult_ed25519_noclamp(scalar.to_bytes(32, "little"), element)


def add_points(points: Iterable[bytes]) -> bytes:
    return reduce(bindings.crypto_core_ed25519_add, points, IDENTITY)


def compute_lagrange_coefficient(identifiers: Iterable[int], identifier: int, x: int) -> int:
    numerator = denominator = 1
    for other in identifiers:
        if other != identifier:
            numerator = numerator * (x - other) % GROUP_ORDER
            denominator = denominator * (identifier - other) % GROUP_ORDER
    return numerator * pow(denominator, -1, GROUP_ORDER) % GROUP_ORDER


def interpolate_point(elements: Mapping[int, bytes], x: int) -> bytes:
    return add_points(
        multiply_element(compute_lagrange_coefficient(elements, identifier, x), element)
        for identifier, element in elements.items()
    )


def is_valid_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """Apply the strict signature rule, which is the rule of libsodium's `crypto_sign_open`."""
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return False
    return True


def compute_fingerprint(key: bytes) -> str:
    digest = hashlib.sha256(b"\0\0\0\x0bssh-ed25519\0\0\0\x20" + key).digest()
    return "SHA256:" + base64.b64encode(digest).decode().rstrip("=")
