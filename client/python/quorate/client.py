"""Publish, search and time."""

import base64
import json
import secrets
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence

from .errors import LossError, OutcomeUnknownError, ProblemError, QuorateError
from .model import Interval, Page, Query, Record, Ref, format_time
from .transport import Transport, wait_for_retry

# In seconds. Each exceeds the time for which a responsive node waits for its peers or its disk.
_TIME_TIMEOUT, _PUBLISH_TIMEOUT, _SEARCH_TIMEOUT = 15, 20, 120


class Client:
    """Calls one node. It is thread-safe. After retry_timeout seconds, a publish makes no further attempt."""

    def __init__(self, url: str, token: str, *, retry_timeout: float = 30, ssl_context: ssl.SSLContext | None = None) -> None:
        self.transport = Transport(url, token, ssl_context)
        self._retry_timeout = retry_timeout
        self._id_prefix = ""

    def publish_bulletin(
        self,
        body: str | bytes,
        *,
        id: str = "",
        topic: str = "",
        headers: Mapping[str, str] | None = None,
        refs: Sequence[Ref] = (),
        not_after: int | None = None,
    ) -> Record:
        """Return the record once it is delivered, or the first one with id. Retry with that id, a generated one by default.

        Any QuorateError but OutcomeUnknownError means that this call has published nothing.
        """
        form: dict[str, object] = {
            "body_base64": base64.b64encode(body.encode() if isinstance(body, str) else body).decode(),
            "topic": topic,
            "headers": dict(headers or {}),
            "refs": [{"sender": sender, "sequence": sequence} for sender, sequence in refs],
        }
        if not_after is not None:
            form["not_after"] = format_time(not_after)
        try:
            return self._post_with_retries(id or self._generate_id(), form)
        except ProblemError as problem:
            if id or not problem.id_prefix:
                raise
            self._id_prefix = problem.id_prefix
        return self._post_with_retries(self._generate_id(), form)

    def _generate_id(self) -> str:
        return self._id_prefix + secrets.token_hex(16)

    def _post_with_retries(self, id: str, form: dict[str, object]) -> Record:
        body = json.dumps({"id": id, **form}).encode()
        deadline, may_be_accepted, retry_index = time.monotonic() + self._retry_timeout, False, 0
        while True:
            try:
                return self.transport.fetch_json("/v1/bulletins", (), _PUBLISH_TIMEOUT, Record.decode_json, body)
            except QuorateError as error:
                # A refusal says nothing about earlier attempts, unless the node has settled them for its answer.
                may_be_accepted = may_be_accepted or not error.is_refusal()
                if not error.is_transient() or time.monotonic() >= deadline:
                    is_settled = isinstance(error, ProblemError) and error.code in ("expired", "id_conflict")
                    if may_be_accepted and not is_settled:
                        raise OutcomeUnknownError(id, error) from error
                    raise
            wait_for_retry(retry_index)
            retry_index += 1

    def search_pages(self, query: Query) -> Iterator[Page]:
        """Yield all pages of the result. Check lost of the last one."""
        token = ""
        while True:
            parameters = [*query.list_parameters(), ("page_token", token)]
            page = self.transport.fetch_json("/v1/bulletins", parameters, _SEARCH_TIMEOUT, Page.decode_json)
            yield page
            if not (token := page.next_page_token):
                return

    def search_records(self, query: Query) -> Iterator[Record]:
        """Yield all matches, and then raise LossError if a gap may have had more."""
        for page in self.search_pages(query):
            yield from page.records
            if page.lost and not page.next_page_token:
                raise LossError(dict(page.lost))

    def get_time(self) -> Interval:
        """Return an interval that contained the true time at some instant during the call."""
        return self.transport.fetch_json("/v1/time", (), _TIME_TIMEOUT, Interval.decode_json)
