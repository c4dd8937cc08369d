"""The API's values, and their JSON forms."""

import base64
import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, Literal, NamedTuple, Self

NANOSECONDS_PER_SECOND = 10**9


def parse_time(text: str) -> int:
    """Parse the API's format, which has nine fractional digits."""
    seconds, fraction = text.removesuffix("Z").split(".")
    return int(datetime.fromisoformat(seconds).replace(tzinfo=UTC).timestamp()) * NANOSECONDS_PER_SECOND + int(fraction)


def format_time(instant: int) -> str:
    seconds, fraction = divmod(instant, NANOSECONDS_PER_SECOND)
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S}.{fraction:09d}Z"


class Interval(NamedTuple):
    """A closed range of times."""

    earliest: int
    latest: int

    @classmethod
    def decode_json(cls, form: Any) -> Self:
        return cls(parse_time(form["earliest"]), parse_time(form["latest"]))


class Ref(NamedTuple):
    """The name of a bulletin."""

    sender: str
    sequence: int


@dataclass(frozen=True)
class Record:
    """A delivered bulletin. It is identical at every honest node. An absent id or topic is empty."""

    sender: str
    sequence: int
    id: str
    topic: str
    headers: Mapping[str, str]
    refs: tuple[Ref, ...]
    body: bytes
    interval: Interval
    digest: str

    @classmethod
    def decode_json(cls, form: Any) -> Self:
        return cls(
            sender=form["sender"],
            sequence=form["sequence"],
            id=form.get("id", ""),
            topic=form.get("topic", ""),
            headers=form.get("headers", {}),
            refs=tuple(Ref(ref["sender"], ref["sequence"]) for ref in form.get("refs", ())),
            body=form["body"].encode() if "body" in form else base64.b64decode(form["body_base64"], validate=True),
            interval=Interval.decode_json(form["interval"]),
            digest=form["digest"],
        )


@dataclass(frozen=True)
class Position:
    """A point in a stream, valid at every node of cluster under the same filters. The default is the start.

    after has each sender's last consumed sequence, and checksums the first 48 bits of the digests of those records.
    """

    cluster: str = ""
    after: Mapping[str, int] = field(default_factory=dict)
    checksums: Mapping[str, int] = field(default_factory=dict)

    def format_json(self) -> str:
        """Return the text to store. It has the format of the Go client's Position."""
        checksums = {sender: {"sequence": self.after[sender], "checksum": checksum} for sender, checksum in self.checksums.items()}
        return json.dumps({"cluster": self.cluster, "after": dict(self.after), "checksums": checksums}, sort_keys=True)

    @classmethod
    def parse_json(cls, text: str) -> Self:
        """Parse a result of format_json."""
        form = json.loads(text)
        if not isinstance(form, dict) or not isinstance(form.get("after"), dict):
            raise ValueError(f"position is {text[:100]!r}, expected a JSON object with the object after")
        return cls.decode_json(form)

    @classmethod
    def decode_json(cls, form: Any) -> Self:
        after, items = form["after"], form.get("checksums", {}).items()
        checksums = {sender: last["checksum"] for sender, last in items if last["sequence"] == after.get(sender)}
        return cls(form.get("cluster", ""), after, checksums)


@dataclass(frozen=True, kw_only=True)
class Query:
    """The parameters of a search. A subscription takes only the first five. An empty one matches all."""

    sender: str = ""
    topics: Sequence[str] = ()
    topic_prefix: str = ""
    key: str = ""
    from_time: int | None = None
    to_time: int | None = None
    id: str = ""
    ref: Ref | None = None
    order: Literal["", "time", "time_desc"] = ""
    latest_per_key: bool = False
    as_of: int | None = None
    page_size: int = 0

    def __post_init__(self) -> None:
        if isinstance(self.topics, str):
            raise TypeError(f"topics is the string {self.topics!r}, expected a list of topics")

    def list_parameters(self) -> list[tuple[str, str]]:
        times = {"from_time": self.from_time, "to_time": self.to_time, "as_of": self.as_of}
        parameters = [
            ("sender", self.sender),
            *(("topic", topic) for topic in self.topics),
            ("topic_prefix", self.topic_prefix),
            ("key", self.key),
            ("id", self.id),
            ("ref", f"{self.ref.sender}:{self.ref.sequence}" if self.ref else ""),
            ("order", self.order),
            ("latest_per_key", "true" if self.latest_per_key else ""),
            ("limit", str(self.page_size or "")),
            *((name, format_time(instant)) for name, instant in times.items() if instant is not None),
        ]
        return [(name, value) for name, value in parameters if value]


@dataclass(frozen=True)
class Page:
    """A part of a search's result.

    overlapping_keys are the keys whose last two intervals overlap. position is where a subscription continues after the whole
    result, if that is in time order. lost has the end of each sender's last gap that may have had a match.
    """

    records: tuple[Record, ...]
    overlapping_keys: tuple[str, ...]
    position: Position | None
    lost: Mapping[str, int]
    next_page_token: str

    @classmethod
    def decode_json(cls, form: Any) -> Self:
        return cls(
            records=tuple(map(Record.decode_json, form["bulletins"])),
            overlapping_keys=tuple(form.get("overlapping_keys", ())),
            position=Position.decode_json(form["position"]) if "position" in form else None,
            lost=form.get("lost", {}),
            next_page_token=form["next_page_token"],
        )


class Event(NamedTuple):
    """A record, or only progress. is_live is false while the node is unreachable, is behind or has no quorum."""

    record: Record | None
    is_live: bool
