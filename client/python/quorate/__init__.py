"""Client of a quorate node's HTTP API. Times are integer nanoseconds since 1970 in UTC."""

from .client import Client
from .errors import LossError, OutcomeUnknownError, ProblemError, QuorateError, TransportError
from .model import Event, Interval, Page, Position, Query, Record, Ref
from .subscription import Subscription

__all__ = [
    "Client",
    "Event",
    "Interval",
    "LossError",
    "OutcomeUnknownError",
    "Page",
    "Position",
    "ProblemError",
    "Query",
    "QuorateError",
    "Record",
    "Ref",
    "Subscription",
    "TransportError",
]
