"""Requests to one node."""

import http.client
import json
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from .errors import ProblemError, TransportError

_MAX_PROBLEM_SIZE = 64 << 10

Result = TypeVar("Result")


def wait_for_retry(retry_index: int) -> None:
    """Sleep for an exponentially growing delay with jitter, of up to one second."""
    time.sleep(min(0.02 * 2 ** min(retry_index, 6), 1) * random.uniform(0.5, 1))


class Transport:
    """Opens one connection for each request. It uses no proxy, and follows no redirect."""

    def __init__(self, url: str, token: str, ssl_context: ssl.SSLContext | None) -> None:
        self.url, self._address, self._token = url, urlsplit(url), token.strip()
        if self._address.scheme not in ("http", "https") or not self._address.hostname or self._address.query or self._address.port == 0:
            raise ValueError(f"url is {url!r}, expected http://HOST:PORT or https://HOST:PORT")
        if not (self._token and self._token.isascii() and self._token.isprintable()):
            raise ValueError(f"token has {len(self._token)} characters, expected one non-empty ASCII line of the node's token file")
        self._ssl_context = (ssl_context or ssl.create_default_context()) if self._address.scheme == "https" else None

    @contextmanager
    def convert_errors(self, *, is_sent: bool = True) -> Iterator[None]:
        """Raise TransportError for a failure of the connection, or of decoding a response."""
        try:
            yield
        except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError, AttributeError) as cause:
            raise TransportError(f"{self.url}: {cause!r:.300}", is_sent=is_sent) from cause

    @contextmanager
    def open_response(
        self, path: str, parameters: Sequence[tuple[str, str]], timeout: float, body: bytes | None, headers: Mapping[str, str]
    ) -> Iterator[http.client.HTTPResponse]:
        """Yield a successful response. timeout bounds each wait, in seconds. Without body, the method is GET."""
        target, host = f"{self._address.path.rstrip('/')}{path}?{urlencode(parameters)}", self._address.netloc
        if self._ssl_context is None:
            connection = http.client.HTTPConnection(host, timeout=timeout)
        else:
            connection = http.client.HTTPSConnection(host, timeout=timeout, context=self._ssl_context)
        with closing(connection):
            with self.convert_errors(is_sent=False):
                connection.connect()
            with self.convert_errors():
                connection.request("GET" if body is None else "POST", target, body, {"Authorization": f"Bearer {self._token}", **headers})
                response = connection.getresponse()
            with response:
                if response.status >= 300:
                    raise self._read_problem(response)
                yield response

    def fetch_json(
        self, path: str, parameters: Sequence[tuple[str, str]], timeout: float, decode: Callable[[Any], Result], body: bytes | None = None
    ) -> Result:
        headers = {} if body is None else {"Content-Type": "application/json"}
        with self.open_response(path, parameters, timeout, body, headers) as response, self.convert_errors():
            return decode(json.load(response))

    def _read_problem(self, response: http.client.HTTPResponse) -> ProblemError:
        with self.convert_errors():
            text = response.read(_MAX_PROBLEM_SIZE)
        try:
            form = json.loads(text)
            return ProblemError(self.url, response.status, form["code"], form["detail"], form.get("id_prefix", ""))
        except (ValueError, KeyError, TypeError):
            return ProblemError(self.url, response.status, "", f"the response is not from a quorate node: {text[:200]!r}")
