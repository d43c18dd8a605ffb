"""The bodies that gateways return. Fields that this release does not know are in `model_extra`."""

from typing import Annotated, Any, Generic, Literal, TypeVar

from pydantic import Base64Bytes, BaseModel, ConfigDict, Field, ValidationError

from ._errors import InvalidResponseError


class ResponseBody(BaseModel):
    model_config = ConfigDict(extra="allow", frozen=True)


BodyT = TypeVar("BodyT", bound=ResponseBody)


def parse_body(model: type[BodyT], content: bytes) -> BodyT:
    try:
        return model.model_validate_json(content)
    except ValidationError as error:
        first_error = error.errors()[0]
        location = ".".join([model.__name__, *map(str, first_error["loc"])])
        raise InvalidResponseError(f"{location}: {first_error['msg']}") from None


class LostRequest(ResponseBody):
    id: str | None = None


class Page(ResponseBody, Generic[BodyT]):
    items: list[BodyT]
    lost_items: list[LostRequest] = Field(default_factory=list)
    next_cursor: str | None = None


class Problem(ResponseBody):
    status: int
    code: str
    detail: str


class Subject(ResponseBody):
    name: str | None = None
    digests: list[str]


class RequestStatus(ResponseBody):
    """A gateway's account of a request. Its `signature` is not verified."""

    id: str = Field(pattern="^[0-9a-f]{32}$")
    group: str
    state: Literal["pending", "signed", "refused"]
    idempotency_key: str | None = None
    release: str | None = None
    token_id: str | None = None
    priority: str
    accepted_at_unix_ms: int
    deadline_unix_ms: int
    finished_at_unix_ms: int | None = None
    signature: Base64Bytes | None = None
    attempt_count: int | None = None
    pending_cause: str | None = None
    pending_detail: str | None = None
    code: str | None = None
    detail: str | None = None
    # Only `list_requests` returns these.
    requester_key: str | None = None
    token_name: str | None = None
    claims: dict[str, str] | None = None
    source_address: str | None = None
    forwarded_for: list[str] | None = None
    statement_hash: str | None = None
    subjects: list[Subject] | None = None


class BatchResults(ResponseBody):
    # Left to right, because a refused request also has all the fields of a problem.
    results: list[Annotated[RequestStatus | Problem, Field(union_mode="left_to_right")]]


class Attempt(ResponseBody):
    start_offset_ms: int
    selected: list[str]
    silent: list[str]
    declined: list[str]
    invalid: list[str]


class Member(ResponseBody):
    name: str
    organization: str
    excluded: bool
    state: str | None = None
    reason: str | None = None
    since_unix_ms: int | None = None


class Exclusion(ResponseBody):
    group: str
    member: str
    evidence_id: str
    excluded_at_unix_ms: int


class Equivocation(ResponseBody):
    coordinator: str
    evidence_id: str
    banned_at_unix_ms: int


class Event(ResponseBody):
    """The other fields of its `type` are attributes too."""

    cursor: str
    type: str
    unix_ms: int | None = None
    group: str | None = None
    member: str | None = None


class EventPage(ResponseBody):
    items: list[Event]
    next_cursor: str
    has_more: bool


class Group(ResponseBody):
    id: str
    threshold: int
    public_key: str = Field(pattern="^[0-9a-f]{64}$")
    key_id: str
    descriptor_hash: str
    formats: list[str]
    members: list[Member]
    exclusions: list[Exclusion]
    spare_member_count: int
    online_member_count: int | None = None
    can_sign: bool | None = None
    detail: str | None = None
    retired: bool


class ClusterStatus(ResponseBody):
    gateway: str | None = None
    leader: str | None
    ready: bool
    deployment_id: str
    manifest_serial: int
    accepted_request_count: int
    pending_request_count: int
    signed_request_count: int
    refused_request_count: int
    has_coordinator_report: bool | None = None
    cluster: dict[str, Any] | None = None


class Token(ResponseBody):
    id: str
    name: str
    groups: list[str] | None = None
    admin: bool
    read_only: bool = False
    expires_at_unix_ms: int | None = None


class IssuedToken(Token):
    token: str = Field(repr=False)
