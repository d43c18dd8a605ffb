"""A securesystemslib signer, with which a group can hold the key of a TUF role.

It needs the extra `tuf`. Importing this module registers the private key URI `frostproof:GROUP`.
"""

import os
from collections.abc import Callable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

# The package re-exports these names without declaring it.
from securesystemslib.signer import (  # type: ignore[attr-defined, unused-ignore]
    SIGNER_FOR_URI_SCHEME,
    Key,
    SecretsHandler,
    Signature,
    Signer,
    SSlibKey,
)

from ._client import DEFAULT_SIGN_TIMEOUT_SECONDS, Client
from ._errors import InvalidSignatureError
from ._keys import parse_public_key
from ._requests import SignRequest
from ._statements import RawStatement

__all__ = ["FrostproofSigner"]


class FrostproofSigner(Signer):
    """Signs with `group`, which must allow the format `raw` and have the key `public_key`.

    Args:
        client: The client of all requests. The default is a new one for each signature, from the
            variables `FROSTPROOF_URL`, `FROSTPROOF_TOKEN` and `FROSTPROOF_CA_FILE`.
        prepare_request: Returns the request to submit, as with a label or an authorization.
    """

    SCHEME = "frostproof"

    def __init__(
        self,
        group: str,
        public_key: Key,
        *,
        client: Client | None = None,
        prepare_request: Callable[[SignRequest], SignRequest] = lambda request: request,
        timeout_seconds: float = DEFAULT_SIGN_TIMEOUT_SECONDS,
    ) -> None:
        if (public_key.keytype, public_key.scheme) != ("ed25519", "ed25519"):
            raise ValueError(
                f"public_key has the type {public_key.keytype!r} and the scheme "
                f"{public_key.scheme!r}, expected ed25519"
            )
        self._group = group
        self._public_key = public_key
        self._client = client
        self._prepare_request = prepare_request
        self._timeout_seconds = timeout_seconds

    @property
    def public_key(self) -> Key:
        return self._public_key

    @classmethod
    def from_priv_key_uri(
        cls, priv_key_uri: str, public_key: Key, secrets_handler: SecretsHandler | None = None
    ) -> "FrostproofSigner":
        scheme, _, group = priv_key_uri.partition(":")
        if scheme != cls.SCHEME or not group:
            raise ValueError(f"priv_key_uri is {priv_key_uri!r}, expected {cls.SCHEME}:GROUP")
        return cls(group, public_key)

    @classmethod
    def import_(cls, group: str, public_key: str | bytes) -> tuple[str, SSlibKey]:
        """Return the private key URI of `group`, and `public_key` as a key for TUF metadata.

        `public_key` may have any form that `parse_public_key` accepts.
        """
        key = Ed25519PublicKey.from_public_bytes(parse_public_key(public_key))
        return f"{cls.SCHEME}:{group}", SSlibKey.from_crypto(key)

    def sign(self, payload: bytes) -> Signature:
        """Return the verified signature of `payload`, or raise a `FrostproofError`."""
        if self._client is not None:
            return self._sign_payload(self._client, payload)
        if not (urls := os.environ.get("FROSTPROOF_URL")):
            raise ValueError("no gateway is given: set FROSTPROOF_URL or pass client")
        token = os.environ.get("FROSTPROOF_TOKEN") or None
        with Client(urls, token, ca_file=os.environ.get("FROSTPROOF_CA_FILE") or None) as client:
            return self._sign_payload(client, payload)

    def _sign_payload(self, client: Client, payload: bytes) -> Signature:
        request = self._prepare_request(SignRequest(self._group, RawStatement(payload)))
        expected_key = bytes.fromhex(self._public_key.keyval["public"])
        group_key = client._wait_for_group_key(request.group, self._timeout_seconds)
        if group_key != expected_key:
            raise InvalidSignatureError(
                f"nothing was requested: public_key is {expected_key.hex()}, but "
                f"group {request.group} has the key {group_key.hex()}"
            )
        signed = client.sign_request(request, self._timeout_seconds)
        if not RawStatement(payload).is_signed_by(expected_key, signed.signature):
            raise InvalidSignatureError(
                f"the signature of request {signed.id} is invalid under public_key "
                f"{expected_key.hex()}; group {self._group} has the key {signed.public_key.hex()}"
            )
        return Signature(self._public_key.keyid, signed.signature.hex())


SIGNER_FOR_URI_SCHEME[FrostproofSigner.SCHEME] = FrostproofSigner
