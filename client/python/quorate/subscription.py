"""A stream that resumes and fails over."""

import json
import logging
import re
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from http.client import HTTPResponse
from typing import Any, Self

from .client import Client
from .errors import LossError, ProblemError, QuorateError, TransportError
from .model import Event, Position, Query, Record
from .transport import Transport, wait_for_retry

_LOGGER = logging.getLogger("quorate")
# A node sends a progress line more often than this many seconds.
_STREAM_TIMEOUT = 10
_MAX_LINE_SIZE = 4 << 20
# This many progress lines that are not live cause a failover. The first one can precede the confirmation of the position.
_MAX_STALE_COUNT = 2


def _format_per_sender(values: Mapping[str, int]) -> str:
    return ",".join(f"{sender}:{value}" for sender, value in values.items() if value)


class Subscription:
    """Returns each record after position that query selects once, and each sender's in order. It is not thread-safe.

    It takes the next of clients when one fails or is not live. Their tokens must have the same read topics.
    """

    def __init__(self, clients: Sequence[Client], query: Query | None = None, position: Position | None = None) -> None:
        if not clients:
            raise ValueError("clients is empty, expected at least one")
        self._transports = [client.transport for client in clients]
        self._parameters, position = (query or Query()).list_parameters(), position or Position()
        self._cluster, self._after, self._checksums = position.cluster, dict(position.after), dict(position.checksums)
        self._lost: dict[str, int] = {}
        self._response: HTTPResponse | None = None
        self._resources = ExitStack()
        self._is_live = self._omits_sequences = False
        # Once a node has answered, a foreign response is an outage behind a proxy, and no wrong URL.
        self._has_answer = False
        # _failure_count counts the failures since a node was live, and _refusal_count the last ones that were not transient.
        self._failure_count = self._refusal_count = self._stale_count = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connection. A later read_event opens another."""
        self._resources.close()
        self._response, self._is_live, self._stale_count = None, False, 0

    def get_position(self) -> Position:
        """Return the position right after the last event."""
        return Position(self._cluster, dict(self._after), dict(self._checksums))

    def read_event(self) -> Event:
        """Wait for a record or progress. Each failure is logged, and returns an event that is not live.

        Raise LossError at a gap until accept_loss is called, and the last QuorateError once every node has refused permanently.
        """
        while True:
            try:
                event = self._read_line(self._transports[0])
            except LossError:
                self.close()
                raise
            except QuorateError as error:
                self._fail_over(error)
                return Event(None, is_live=False)
            if event is not None:
                self._has_answer, self._refusal_count = True, 0
                if event.is_live:  # A record is no proof that its node is live.
                    self._failure_count = self._stale_count = 0
                elif event.record is None:
                    self._stale_count += 1
                return event

    def accept_loss(self) -> None:
        """Move the position past the gaps of the last LossError."""
        for sender, sequence in self._lost.items():
            self._advance_position(sender, sequence, 0)
        self._lost = {}

    def _fail_over(self, error: QuorateError) -> None:
        self.close()
        self._transports.append(self._transports.pop(0))
        self._failure_count += 1
        is_foreign = isinstance(error, ProblemError) and not error.code
        self._refusal_count = 0 if error.is_transient() or (is_foreign and self._has_answer) else self._refusal_count + 1
        if self._refusal_count >= len(self._transports):
            raise error
        _LOGGER.warning("the subscription reconnects: %s", error)
        pass_count, remainder = divmod(self._failure_count, len(self._transports))
        if remainder == 0:
            wait_for_retry(pass_count - 1)

    def _open_stream(self, transport: Transport) -> HTTPResponse:
        parameters = [*self._parameters, ("after", _format_per_sender(self._after)), ("cluster", self._cluster)]
        headers = {"Quorate-Checksums": _format_per_sender(self._checksums)}
        response = self._resources.enter_context(transport.open_response("/v1/stream", parameters, _STREAM_TIMEOUT, None, headers))
        self._cluster = self._cluster or response.headers.get("Quorate-Cluster", "")
        # The response has the checksums that the position lacks, as one from a search does.
        for sender, checksum in re.findall(r"([^,:]+):([0-9]+)", response.headers.get("Quorate-Checksums", "")):
            if sender in self._after:
                self._checksums[sender] = int(checksum)
        self._omits_sequences = "Quorate-Filtered" in response.headers or any(name != "sender" for name, _ in self._parameters)
        return response

    def _read_line(self, transport: Transport) -> Event | None:
        """Return None for a record that the position has passed."""
        if self._stale_count >= _MAX_STALE_COUNT and len(self._transports) > 1:
            raise TransportError(f"{transport.url}: the node is not live")
        self._response = self._response or self._open_stream(transport)
        with transport.convert_errors():
            line = self._response.readline(_MAX_LINE_SIZE)
            if not line.endswith(b"\n"):
                raise ConnectionError("the stream has ended")
            form = json.loads(line)
            return self._apply_progress(form["progress"]) if "progress" in form else self._apply_record(Record.decode_json(form))

    def _apply_progress(self, progress: Any) -> Event:
        self._lost = {sender: last for sender, last in progress.get("lost", {}).items() if last > self._after.get(sender, 0)}
        if self._lost:
            raise LossError(dict(self._lost))
        for sender, passed in progress.get("passed", {}).items():
            self._advance_position(sender, passed["sequence"], passed.get("checksum", 0))
        self._is_live = progress["live"]
        return Event(None, self._is_live)

    def _apply_record(self, record: Record) -> Event | None:
        previous = self._after.get(record.sender, 0)
        if record.sequence <= previous:
            return None
        if record.sequence != previous + 1 and not self._omits_sequences:
            raise QuorateError(f"the stream has sequence {record.sequence} of {record.sender!r}, expected {previous + 1}")
        self._advance_position(record.sender, record.sequence, int(record.digest[:12], 16))
        return Event(record, self._is_live)

    def _advance_position(self, sender: str, sequence: int, checksum: int) -> None:
        """A checksum of 0 is unknown."""
        if sequence > self._after.get(sender, 0):
            self._after[sender], self._checksums[sender] = sequence, checksum
