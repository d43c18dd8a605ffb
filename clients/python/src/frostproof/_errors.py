"""The failures of a call. Invalid arguments raise `ValueError` instead."""


class FrostproofError(Exception):
    """The base class of the failures of a call."""


class RejectedError(FrostproofError):
    """A gateway answered with an error that a retry would repeat."""

    def __init__(self, status: int, code: str, detail: str) -> None:
        super().__init__(status, code, detail)
        self.status = status
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"status {self.status}, {self.code}: {self.detail}"


class RefusedError(FrostproofError):
    """The request was acknowledged and then refused, which is final for its idempotency key."""

    def __init__(self, request_id: str, code: str, detail: str) -> None:
        super().__init__(request_id, code, detail)
        self.request_id = request_id
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"request {self.request_id} was refused with {self.code}: {self.detail}"


class ClientTimeoutError(FrostproofError):
    """The timeout expired and the outcome is unknown. The same request may be submitted again."""

    def __init__(self, cause: str, request_id: str | None = None) -> None:
        super().__init__(cause, request_id)
        self.cause = cause
        self.request_id = request_id
        """`None` unless a gateway has acknowledged the request."""

    def __str__(self) -> str:
        return f"timed out: {self.cause}"


class CertificateError(FrostproofError):
    """No gateway presented a trusted TLS certificate."""


class IdTokenError(FrostproofError):
    """The CI provider refuses to issue an ID token to this job."""


class IncompleteListError(FrostproofError):
    """A listing has yielded all that it can read, and the gateways have lost other requests."""

    def __init__(self, lost_ids: list[str | None]) -> None:
        super().__init__(lost_ids)
        self.lost_ids = lost_ids
        """Of the requests that may match. `None` stands for one whose id is lost too."""

    def __str__(self) -> str:
        return f"the gateways have lost {len(self.lost_ids)} requests that may match"


class InvalidResponseError(FrostproofError):
    """A response does not have the form that the API specifies."""


class InvalidSignatureError(FrostproofError):
    """A returned signature does not verify over the statement under the group's key."""


def mark_possibly_stored(error: FrostproofError) -> FrostproofError:
    """A gateway replays a stored request, unless the token has expired or was revoked meanwhile."""
    if isinstance(error, RejectedError) and error.status == 401:
        return ClientTimeoutError(f"an earlier attempt may have stored the request ({error})")
    return error
