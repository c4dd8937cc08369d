"""The client's exceptions."""

import ssl

_UNAVAILABLE_CODES = ("no_quorum", "time_unavailable", "catching_up", "storage_unavailable")


class QuorateError(Exception):
    """The base class of the client's exceptions."""

    def is_transient(self) -> bool:
        """Return whether the same request can succeed later."""
        return False

    def is_refusal(self) -> bool:
        """Return whether the node has certainly not accepted the request."""
        return False


class TransportError(QuorateError):
    """A failed connection, a timeout, or a response that cannot be decoded."""

    def __init__(self, message: str, *, is_sent: bool = True) -> None:
        super().__init__(message)
        self._is_sent = is_sent

    def is_transient(self) -> bool:
        return not isinstance(self.__cause__, ssl.SSLCertVerificationError)

    def is_refusal(self) -> bool:
        return not self._is_sent


class ProblemError(QuorateError):
    """An error response. code is empty if it is not from a node, and id_prefix unless a publish has violated that of its token."""

    def __init__(self, url: str, status: int, code: str, detail: str, id_prefix: str = "") -> None:
        super().__init__(f"{url}: HTTP {status} {code!r}: {detail!r}")
        self.status, self.code, self.detail, self.id_prefix = status, code, detail, id_prefix

    def is_transient(self) -> bool:
        return self.status == 429 or self.status >= 500

    def is_refusal(self) -> bool:
        # Any server gives these statuses before it acts. A proxy may give others after it has forwarded the request.
        is_early = self.status in (301, 307, 308, 400, 401, 403, 404, 405, 413, 429)
        return is_early or self.code in ("id_conflict", "expired", *_UNAVAILABLE_CODES)


class OutcomeUnknownError(QuorateError):
    """A publish that may or may not be delivered. To find out, publish the same content again with id."""

    def __init__(self, id: str, cause: QuorateError) -> None:
        super().__init__(f"the outcome of id {id!r} is unknown: {cause}")
        self.id = id


class LossError(QuorateError):
    """A gap from a restore of the whole group, which may have had bulletins. lost has its last sequence for each sender."""

    def __init__(self, lost: dict[str, int]) -> None:
        super().__init__(f"the group may have lost bulletins at a restore from backups: it has skipped the sequences up to {lost!r}")
        self.lost = lost
