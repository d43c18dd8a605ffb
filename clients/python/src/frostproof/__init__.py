"""A client for the frostproof threshold signing service.

`frostproof.checker` verifies evidence bundles offline.
"""

from ._client import Client
from ._errors import (
    CertificateError,
    ClientTimeoutError,
    FrostproofError,
    IdTokenError,
    IncompleteListError,
    InvalidResponseError,
    InvalidSignatureError,
    RefusedError,
    RejectedError,
)
from ._keys import (
    TrustedManifest,
    parse_public_key,
    read_manifest,
    read_requester_key,
)
from ._requests import Authorization, SignedRequest, SignRequest
from ._responses import (
    Attempt,
    ClusterStatus,
    Equivocation,
    Event,
    Exclusion,
    Group,
    IssuedToken,
    Member,
    RequestStatus,
    Subject,
    Token,
)
from ._statements import DsseStatement, RawStatement, SshsigStatement, Statement

__all__ = [
    "Attempt",
    "Authorization",
    "CertificateError",
    "Client",
    "ClientTimeoutError",
    "ClusterStatus",
    "DsseStatement",
    "Equivocation",
    "Event",
    "Exclusion",
    "FrostproofError",
    "Group",
    "IdTokenError",
    "IncompleteListError",
    "InvalidResponseError",
    "InvalidSignatureError",
    "IssuedToken",
    "Member",
    "RawStatement",
    "RefusedError",
    "RejectedError",
    "RequestStatus",
    "SignRequest",
    "SignedRequest",
    "SshsigStatement",
    "Statement",
    "Subject",
    "Token",
    "TrustedManifest",
    "parse_public_key",
    "read_manifest",
    "read_requester_key",
]
