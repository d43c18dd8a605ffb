"""The calls of docs/api.md."""

import hashlib
import json
import secrets
import time
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from os import PathLike
from typing import Literal

from ._batch import StopCheck, submit_requests
from ._errors import (
    FrostproofError,
    IncompleteListError,
    InvalidResponseError,
    InvalidSignatureError,
    RefusedError,
    RejectedError,
)
from ._gateways import Call, Gateways, compute_deadline
from ._job_identity import find_job_credential
from ._key_lookups import KeyLookups
from ._keys import parse_public_key
from ._pipeline import MAX_RUNNING_BLOCK_COUNT, Pipeline, RequestResult
from ._requests import SignedRequest, SignRequest
from ._responses import (
    Attempt,
    BodyT,
    ClusterStatus,
    Equivocation,
    Event,
    EventPage,
    Exclusion,
    Group,
    IssuedToken,
    Page,
    RequestStatus,
    Token,
    parse_body,
)

DEFAULT_SIGN_TIMEOUT_SECONDS = 600.0
# A gateway that stops or has no leader ends a wait at once.
_MIN_EVENT_POLL_SECONDS = 0.1
_PAGE_ITEM_COUNT = 1000
_KEY_LOOKUP_THREAD_COUNT = 32
# Exceeds the time for which a gateway that is cut off can still accept a revoked token.
_REVOCATION_DELAY_SECONDS = 2


class Client:
    """A blocking client that fails over between gateways. Threads may share one.

    Args:
        gateway_urls: A sequence of URLs, or one string of URLs separated by commas.
        token: The bearer token. Without one, a CI job uses its own identity.
        deployment_id: The registry's, which a GitHub Actions job needs for that. The default is
            the variable `FROSTPROOF_DEPLOYMENT`.
        pinned_keys: The public key of each group, in any form that `parse_public_key` accepts.
            If it is given, signing for any other group raises `ValueError`. If it is `None`, the
            client trusts the first key that a gateway reports for a group.
        ca_file: PEM certificates to trust instead of the system's.
        lookup_timeout_seconds: The timeout of each call that does not sign, with its retries.
        response_timeout_seconds: The silence, beyond a long poll, that causes a failover.
    """

    def __init__(
        self,
        gateway_urls: str | Sequence[str],
        token: str | None = None,
        *,
        deployment_id: str | None = None,
        pinned_keys: Mapping[str, str | bytes] | None = None,
        ca_file: str | PathLike[str] | None = None,
        lookup_timeout_seconds: float = 15,
        response_timeout_seconds: float = 3,
    ) -> None:
        self._has_pinned_keys = pinned_keys is not None
        self._group_keys = {
            group: parse_public_key(key) for group, key in (pinned_keys or {}).items()
        }
        self._lookup_timeout_seconds = lookup_timeout_seconds
        urls = gateway_urls.split(",") if isinstance(gateway_urls, str) else gateway_urls
        credential = find_job_credential(deployment_id) if token is None else token
        self._gateways = Gateways(urls, credential, ca_file, response_timeout_seconds)

    def close(self) -> None:
        self._gateways.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def sign_request(
        self, request: SignRequest, timeout_seconds: float = DEFAULT_SIGN_TIMEOUT_SECONDS
    ) -> SignedRequest:
        """Submit `request` and wait for its verified signature."""
        [result] = self.sign_batch([request], timeout_seconds)
        if isinstance(result, FrostproofError):
            raise result
        return result

    def sign_batch(
        self, requests: Iterable[SignRequest], timeout_seconds: float = DEFAULT_SIGN_TIMEOUT_SECONDS
    ) -> list[SignedRequest | FrostproofError]:
        """Return a verified signature or an error for each of `requests`, in the same order."""
        requests = list(requests)
        statuses = self._submit_requests(requests, timeout_seconds, _KEY_LOOKUP_THREAD_COUNT)
        return list(map(self._verify_result, requests, statuses))

    def sign_in_order(
        self, requests: Iterable[SignRequest], timeout_seconds: float = DEFAULT_SIGN_TIMEOUT_SECONDS
    ) -> Generator[tuple[SignRequest, SignedRequest | FrostproofError], None, None]:
        """Yield each of `requests` with its verified signature or its error, in the same order.

        It reads ahead by a bounded amount, so `requests` may be endless. `timeout_seconds` applies
        to each request from its submission. The requests of a group that cannot sign end earlier,
        with `ClientTimeoutError`, if they keep later ones from being read. The calling thread reads
        `requests`, so while that blocks, requests are submitted but no result is yielded.
        """
        thread_count = 2 * _KEY_LOOKUP_THREAD_COUNT // MAX_RUNNING_BLOCK_COUNT

        def submit_block(block: list[SignRequest], stop_check: StopCheck) -> list[RequestResult]:
            return self._submit_requests(block, timeout_seconds, thread_count, stop_check)

        # Threads that verify concurrently spend more time on the interpreter's lock than they save.
        pipeline = Pipeline(submit_block, self._can_group_sign)
        for request, status in pipeline.iterate_results(requests):
            yield request, self._verify_result(request, status)

    def _submit_requests(
        self,
        requests: list[SignRequest],
        timeout_seconds: float,
        lookup_thread_count: int,
        find_stop_cause: StopCheck | None = None,
    ) -> list[RequestResult]:
        deadline = compute_deadline(timeout_seconds)
        groups = {request.group for request in requests}
        return submit_requests(
            self._gateways,
            requests,
            deadline,
            wait_for_result=True,
            key_lookups=self._start_key_lookups(groups, deadline, lookup_thread_count),
            find_stop_cause=find_stop_cause,
        )

    def _can_group_sign(self, group: str) -> bool:
        """A group whose state is unknown counts as able to sign.

        So does each group while no coordinator runs, since no later request could be signed either.
        """
        try:
            return (
                self.get_group(group).can_sign is not False
                or self.get_status().has_coordinator_report is False
            )
        except FrostproofError:
            return True

    def submit_request(
        self, request: SignRequest, timeout_seconds: float = DEFAULT_SIGN_TIMEOUT_SECONDS
    ) -> str:
        """Return the id of `request` once it is acknowledged. `sign_request` gets the result."""
        deadline = compute_deadline(timeout_seconds)
        [result] = submit_requests(self._gateways, [request], deadline, wait_for_result=False)
        if isinstance(result, FrostproofError):
            raise result
        return result.id

    def _start_key_lookups(
        self, groups: set[str], deadline: float, thread_count: int
    ) -> KeyLookups:
        groups = {group for group in groups if group not in self._group_keys}
        if groups and self._has_pinned_keys:
            raise ValueError(f"pinned_keys has no key for group {min(groups)!r}")
        return KeyLookups(
            self._gateways,
            self._group_keys,
            groups,
            deadline,
            self._lookup_timeout_seconds,
            thread_count,
        )

    def _wait_for_group_key(self, group: str, timeout_seconds: float) -> bytes:
        """Return the key that `sign_request` would verify with."""
        lookups = self._start_key_lookups({group}, compute_deadline(timeout_seconds), 1)
        if lookups.groups and (error := lookups.take_results(is_blocking=True)[group]):
            raise error
        return self._group_keys[group]

    def _verify_result(
        self, request: SignRequest, status: RequestStatus | FrostproofError
    ) -> SignedRequest | FrostproofError:
        if isinstance(status, FrostproofError):
            return status
        if status.state == "refused":
            return RefusedError(status.id, status.code or "unknown", status.detail or "")
        public_key, signature = self._group_keys[request.group], status.signature
        if signature is None or not request.statement.is_signed_by(public_key, signature):
            return InvalidSignatureError(
                f"the signature of request {status.id} is invalid under key {public_key.hex()}"
            )
        return SignedRequest(status.id, request.statement, public_key, signature)

    def get_status(self) -> ClusterStatus:
        return parse_body(ClusterStatus, self._fetch_content("status"))

    def get_group(self, group: str) -> Group:
        return parse_body(Group, self._fetch_content("groups", group))

    def get_public_key(self, group: str, key_format: Literal["pem", "ssh", "hex"] = "pem") -> str:
        """Return the key that a gateway reports, as text. This call needs no token."""
        call = Call("GET", ["groups", group, "public-key"], {"format": key_format})
        return self._execute_call(call).decode(errors="replace")

    def get_request(self, request_id: str) -> RequestStatus:
        return _parse_request_status(request_id, self._fetch_content("requests", request_id))

    def cancel_request(self, request_id: str) -> RequestStatus:
        """Refuse the request as `cancelled` unless it has finished, and return its final state."""
        # A delayed attempt must not cancel a later request that reuses the idempotency key.
        lookup = Call("GET", ["requests", request_id], {"envelope": "false"})
        request = _parse_request_status(request_id, self._execute_call(lookup))
        headers = {"If-Accepted-At": str(request.accepted_at_unix_ms)}
        call = Call("POST", ["requests", request_id, "cancel"], headers=headers, is_idempotent=True)
        return _parse_request_status(request_id, self._execute_call(call))

    def get_evidence_bundle(self, evidence_id: str) -> bytes:
        return self._fetch_content("evidence", evidence_id)

    def get_evidence_manifest(self, evidence_id: str) -> bytes:
        """Return the manifest extract that the bundle is checked against."""
        return self._fetch_content("evidence", evidence_id, "manifest")

    def list_attempts(self, request_id: str) -> list[Attempt]:
        content = self._fetch_content("requests", request_id, "attempts")
        return parse_body(Page[Attempt], content).items

    def list_requests(
        self,
        *,
        group: str | None = None,
        release: str | None = None,
        state: Literal["pending", "signed", "refused"] | None = None,
        token_id: str | None = None,
        digest: str | None = None,
        name: str | None = None,
        requester: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> Iterator[RequestStatus]:
        """Iterate over the matching requests, newest first.

        `digest` is `ALGORITHM:HEX`, and `name` that of an in-toto subject. `requester` is a
        requester's key or name, or the name of a token or a trusted publisher. `since` and `until`
        need a time zone.
        """
        labels = {"group": group, "release": release, "token_id": token_id}
        for parameter, value in (labels | {"name": name, "requester": requester}).items():
            if value == "":
                raise ValueError(f"{parameter} is empty, so every request would match")
        return self._iterate_pages(
            Page[RequestStatus],
            "requests",
            group=group,
            release=release,
            state=state,
            token_id=token_id,
            digest=digest,
            name=name,
            requester=requester,
            since=since.isoformat() if since else None,
            until=until.isoformat() if until else None,
        )

    def list_groups(self) -> Iterator[Group]:
        return self._iterate_pages(Page[Group], "groups")

    def list_exclusions(self) -> Iterator[Exclusion]:
        return self._iterate_pages(Page[Exclusion], "exclusions")

    def list_equivocations(self) -> Iterator[Equivocation]:
        return self._iterate_pages(Page[Equivocation], "equivocations")

    def list_events(self, cursor: str | None = None, *, follow: bool = False) -> Iterator[Event]:
        """Iterate over the events after `cursor`, oldest first. With `follow`, wait for new ones.

        After an error, continue with the `cursor` of the last event.
        """
        while True:
            query = {"limit": str(_PAGE_ITEM_COUNT), "cursor": cursor}
            # A repetition of "end" at another gateway would skip the events of the time waited.
            waits = follow and cursor != "end"
            call = Call("GET", ["events"], query, is_long_poll=waits, is_repeated_poll=waits)
            page = parse_body(EventPage, self._execute_call(call))
            yield from page.items
            if not (page.has_more or follow):
                return
            if not (page.has_more or page.items):
                time.sleep(_MIN_EVENT_POLL_SECONDS)
            cursor = page.next_cursor

    def list_tokens(self) -> Iterator[Token]:
        return self._iterate_pages(Page[Token], "tokens")

    def issue_token(
        self,
        name: str,
        groups: list[str] | None,
        *,
        admin: bool = False,
        read_only: bool = False,
        expires_in_seconds: int | None = None,
    ) -> IssuedToken:
        """Issue a token for `groups`, or for all groups if that is `None`.

        With gateways of release 0.4.0, a retry after a lost response leaves a second token of that
        `name`, which nobody holds.
        """
        body: dict[str, object] = {"name": name, "groups": groups, "admin": admin}
        if read_only or expires_in_seconds is not None:
            body |= {"read_only": read_only, "expires_in_seconds": expires_in_seconds}
        # All attempts have the same hash, so they store one token.
        own_token = f"frostproof_{secrets.token_hex(32)}"
        headers = {"Token-Hash": hashlib.sha256(own_token.encode()).hexdigest()}
        call = Call("POST", ["tokens"], body=body, headers=headers)
        fields = parse_body(Token, self._execute_call(call)).model_dump()
        # A gateway of release 0.4.0 ignores the hash, and generates the secret itself.
        return parse_body(IssuedToken, json.dumps({"token": own_token} | fields).encode())

    def revoke_token(self, token_id: str) -> None:
        """Succeed if the token existed at the start, and no gateway accepts it at the end."""
        was_listed = any(token.id == token_id for token in self.list_tokens())
        try:
            self._execute_call(Call("DELETE", ["tokens", token_id]))
        except RejectedError as error:
            if not was_listed or error.code != "token_not_found":
                raise
            # The response to an earlier attempt was lost, or another call revoked it.
            time.sleep(_REVOCATION_DELAY_SECONDS)

    def _execute_call(self, call: Call) -> bytes:
        deadline = compute_deadline(self._lookup_timeout_seconds)
        return self._gateways.execute_call(call, deadline).content

    def _fetch_content(self, *path: str) -> bytes:
        return self._execute_call(Call("GET", path))

    def _iterate_pages(
        self, model: type[Page[BodyT]], collection: str, **filters: str | None
    ) -> Iterator[BodyT]:
        cursor = None
        lost_ids: list[str | None] = []
        while True:
            query = {**filters, "limit": str(_PAGE_ITEM_COUNT), "cursor": cursor}
            page = parse_body(model, self._execute_call(Call("GET", [collection], query)))
            yield from page.items
            lost_ids += (lost.id for lost in page.lost_items)
            cursor = page.next_cursor
            if cursor is None:
                break
        if lost_ids:
            raise IncompleteListError(lost_ids)


def _parse_request_status(request_id: str, content: bytes) -> RequestStatus:
    status = parse_body(RequestStatus, content)
    if status.id != request_id.lower():
        raise InvalidResponseError(f"id is {status.id}, expected {request_id}")
    return status
