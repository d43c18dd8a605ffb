"""Joins the traces of a run of scripts/measure/fleet into each request's timeline."""

import io
import json
import math
import re
import tarfile
import zipfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

THRESHOLD = 10
CLOCK_ERROR_MS = 5
# A share that arrives later than this after the start of its attempt is late.
LATE_SHARE_MS = 120
# Attempts that start within this time of a request's first one belong to its first round trip.
FIRST_ATTEMPTS_MS = 20
# How long after an event a delay in the gateways is attributed to it.
EVENT_DURATIONS_MS = {
    "zone loss": 1000,
    "zone return": 3000,
    "signer machines' return": 600,
    "coordinator kill": 300,
    "gateways, during a release": 600,
}


@dataclass
class Attempt:
    start_ms: float
    coordinator: str
    members: list[str]
    arrivals_ms: dict[str, float] = field(default_factory=dict)
    injections: dict[str, str] = field(default_factory=dict)

    def get_completion_ms(self) -> float:
        if self.injections or len(self.arrivals_ms) < THRESHOLD:
            return math.inf
        return max(self.arrivals_ms.values())


@dataclass
class Request:
    group: str
    sent_ms: float
    received_ms: float = math.inf
    accepted_ms: float = math.nan
    finished_ms: float = math.nan
    attempts: list[Attempt] = field(default_factory=list)

    def get_latency_ms(self) -> float:
        return self.received_ms - self.sent_ms


def parse_json_lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


def read_traces(path: Path) -> dict[str, str]:
    """Returns the text of each file, concatenated over the machines."""
    parts = defaultdict(list)
    with zipfile.ZipFile(path) as bundle:
        for name in bundle.namelist():
            with tarfile.open(fileobj=io.BytesIO(bundle.read(name))) as archive:
                for member in archive:
                    if file := archive.extractfile(member):
                        parts[member.name].append(file.read().decode(errors="replace"))
    return {name: "".join(texts) for name, texts in parts.items()}


class Profile:
    """All times are in milliseconds from time zero."""

    def __init__(self, directory: Path) -> None:
        self.events = parse_json_lines((directory / "events.jsonl").read_text())
        self.files = read_traces(directory / "traces.zip")
        self.zero_unix_ms = round(self.find_events("time_zero")[0]["unix_s"] * 1000)
        self.hosts = {n["name"]: n["host"] for n in json.loads(self.files["cluster.json"])["nodes"]}
        self.outages: dict[str, list[tuple[float, float, str]]] = defaultdict(list)
        self.intervals: list[tuple[float, float, str]] = []
        self.requests: dict[str, Request] = {}
        self.releases: dict[str, list[Request]] = defaultdict(list)
        self.load_faults()
        self.load_attempts(self.load_requests())

    def find_events(self, name: str) -> list[Any]:
        return [event for event in self.events if event["event"] == name]

    def get_event_times(self, name: str) -> dict[str, float]:
        return {e["host"]: e["unix_s"] * 1000 - self.zero_unix_ms for e in self.find_events(name)}

    def read_records(self, kind: str) -> Iterator[tuple[str, Any]]:
        for name, text in self.files.items():
            if name.startswith(f"records/{kind}/"):
                yield from ((Path(name).stem, record) for record in parse_json_lines(text))

    def add_interval(self, start_ms: float, cause: str) -> None:
        self.intervals.append((start_ms, start_ms + EVENT_DURATIONS_MS[cause], cause))

    def load_faults(self) -> None:
        causes = {"zone_loss": "zone loss", "power_loss": "power loss", "partition": "partition"}
        for event, cause in causes.items():
            starts, ends = self.get_event_times(event), self.get_event_times(f"{event}_end")
            for node, host in self.hosts.items():
                if host in starts:
                    end_ms = ends[host] if event == "zone_loss" else math.inf
                    self.outages[node].append((starts[host], end_ms, cause))
        for event, cause in [
            ("zone_loss", "zone loss"),
            ("zone_loss_end", "zone return"),
            ("partition_end", "signer machines' return"),
        ]:
            if times_ms := self.get_event_times(event):
                self.add_interval(min(times_ms.values()), cause)
        for fault in json.loads(self.files["faults.json"]):
            start_ms = fault["at_s"] * 1000
            if fault["action"] == "pause":
                end_ms = start_ms + fault["duration_s"] * 1000
                self.outages[fault["node"]].append((start_ms, end_ms, "paused member"))
            elif fault["action"] == "kill":
                self.outages[fault["node"]].append((start_ms, math.inf, "coordinator kill"))
                self.add_interval(start_ms, "coordinator kill")
        for behavior in json.loads(self.files["behaviors.json"]):
            if behavior["behavior"] == "equivocate":
                outage = behavior["start_ms"], math.inf, "equivocation"
                self.outages[behavior["node"]].append(outage)

    def load_requests(self) -> dict[str, Request]:
        """Fills `requests` and `releases`, and returns all requests by id."""
        requests_by_id = {}
        for call in parse_json_lines(self.files["calls.jsonl"]):
            time_ms = call["unix_ms"] - self.zero_unix_ms
            if call["event"] == "sent" and time_ms >= 0:
                self.requests.setdefault(call["key"], Request(call["group"], time_ms))
            is_signed = call.get("reply", {}).get("state") == "signed"
            if is_signed and (request := self.requests.get(call["key"])):
                request.received_ms = min(request.received_ms, time_ms)
                requests_by_id[call["reply"]["id"]] = request
        for key, accepted, finished, release in parse_json_lines(self.files["stored-times.txt"]):
            if finished and (request := self.requests.get(key)):
                request.accepted_ms = accepted - self.zero_unix_ms
                request.finished_ms = finished - self.zero_unix_ms
            if release and key in self.requests:
                self.releases[release].append(self.requests.pop(key))
        for requests in self.releases.values():
            self.add_interval(requests[0].sent_ms, "gateways, during a release")
        return requests_by_id

    def load_attempts(self, requests_by_id: dict[str, Request]) -> None:
        attempts = {}
        for coordinator, record in self.read_records("attempts"):
            key, _, counter = record["round_id"].split(":")
            attempt = Attempt(record["unix_ms"] - self.zero_unix_ms, coordinator, record["members"])
            attempts[key[:4], counter] = attempt
            if request := requests_by_id.get(record["request_id"]):
                request.attempts.append(attempt)
        delays_ms = {e["host"]: e["round_trip_s"] * 500 for e in self.find_events("ready")}
        for signer, unix_ms, key, counter in map(str.split, self.files["shares.txt"].splitlines()):
            if (key, counter) in attempts:
                arrival_ms = int(unix_ms) - self.zero_unix_ms + delays_ms[self.hosts[signer]]
                attempts[key, counter].arrivals_ms[signer] = arrival_ms
        for node, record in self.read_records("injections"):
            key, _, counter = (record["round_id"] or "::").split(":")
            if (key[:4], counter) in attempts and node.startswith("signer"):
                cause = "withholder" if record["behavior"] == "silent" else "cheater"
                attempts[key[:4], counter].injections[node] = cause
        for request in requests_by_id.values():
            request.attempts.sort(key=lambda attempt: attempt.start_ms)

    def find_outage(self, node: str, start_ms: float, end_ms: float) -> str | None:
        outages = self.outages.get(node, [])
        return next((c for start, end, c in outages if start <= end_ms and start_ms <= end), None)

    def find_winner(self, request: Request) -> Attempt | None:
        """Returns the first attempt to complete, preferring those of a healthy coordinator."""

        def get_rank(attempt: Attempt) -> tuple[bool, float]:
            end_ms = attempt.get_completion_ms()
            return bool(self.find_outage(attempt.coordinator, end_ms, end_ms)), end_ms

        limit_ms = request.finished_ms + CLOCK_ERROR_MS
        complete = [a for a in request.attempts if a.get_completion_ms() <= limit_ms]
        return min(complete, key=get_rank, default=None)

    def measure_phases(self, request: Request) -> dict[str, float]:
        if not (winner := self.find_winner(request)):
            return {}
        first_ms, completion_ms = request.attempts[0].start_ms, winner.get_completion_ms()
        return {
            "before the first attempt": first_ms - request.sent_ms,
            "failed attempts": winner.start_ms - first_ms,
            "successful attempt": completion_ms - winner.start_ms,
            "last share to leader": request.finished_ms - completion_ms,
            "result's commit and reply": request.received_ms - request.finished_ms,
        }

    def list_attempt_causes(self, attempt: Attempt) -> list[str]:
        start_ms, end_ms = attempt.start_ms, attempt.start_ms + LATE_SHARE_MS
        if cause := self.find_outage(attempt.coordinator, start_ms, end_ms):
            return [cause]
        causes = list(attempt.injections.values())
        for member in attempt.members:
            is_late = attempt.arrivals_ms.get(member, math.inf) > end_ms
            if is_late and (cause := self.find_outage(member, start_ms, end_ms)):
                causes.append(cause)
        return causes or ["late share without a fault"]

    def attribute_request(self, request: Request, phase: str) -> Counter[str]:
        if phase == "failed attempts":
            limit_ms = request.attempts[0].start_ms + FIRST_ATTEMPTS_MS
            attempts = [a for a in request.attempts if a.start_ms <= limit_ms]
        elif phase == "successful attempt" and (winner := self.find_winner(request)):
            attempts = [winner]
        else:
            for start_ms, end_ms, cause in self.intervals:
                if start_ms <= request.received_ms and request.sent_ms <= end_ms:
                    return Counter([cause])
            return Counter(["gateways, other"])
        weights: Any = Counter()
        for causes in map(self.list_attempt_causes, attempts):
            for cause in causes:
                weights[cause] += 1 / len(causes) / len(attempts)
        return Counter(weights)

    def list_leaders(self) -> list[tuple[int, str]]:
        """Returns when each gateway logged that it had become the leader."""
        leaders = []
        for name, text in self.files.items():
            gateway, previous = Path(name).stem, None
            for time, leader in re.findall(r'(\S+)Z .*status changed.* leader="?([\w-]*)', text):
                if leader == gateway != previous:
                    unix_ms = datetime.fromisoformat(f"{time}+00:00").timestamp() * 1000
                    leaders.append((round(unix_ms - self.zero_unix_ms), gateway))
                previous = leader
        return sorted(leaders)
