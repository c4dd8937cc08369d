"""Tests against a running cluster. `go test ./acceptance -run LanguageClients` starts one, and sets the environment variables."""

import os
import ssl
import unittest
from dataclasses import replace

from quorate import Client, OutcomeUnknownError, Position, ProblemError, Query, Record, Ref, Subscription, TransportError

URL, TOKEN = os.environ["QUORATE_URL"], os.environ["QUORATE_TOKEN"]
# DESK_TOKEN has the id prefix "desk-". LOSSY_URL drops the responses to the first two publishes of each id. Nothing listens at CLOSED_URL.
DESK_TOKEN, LOSSY_URL, CLOSED_URL = os.environ["DESK_TOKEN"], os.environ["LOSSY_URL"], os.environ["CLOSED_URL"]
CLIENT = Client(URL, TOKEN)


def read_record(subscription: Subscription) -> Record:
    while (record := subscription.read_event().record) is None:
        pass
    return record


class ClientTest(unittest.TestCase):
    def test_publish_keeps_content_and_is_idempotent(self) -> None:
        topic, headers, refs = 'a&b +"\\', {"key": "é\U0001f600\u2028\n"}, (Ref("node-1", 1_800_000_000_000_001),)
        for body in (b"", b"\xff\x00", "é\U0001f600\r\n".encode()):
            before = CLIENT.get_time()
            record = CLIENT.publish_bulletin(body, topic=topic, headers=headers, refs=refs)
            self.assertEqual((record.body, record.topic, record.headers, record.refs), (body, topic, headers, refs))
            self.assertTrue(before.earliest <= record.interval.latest and record.interval.earliest <= CLIENT.get_time().latest)
            self.assertEqual(CLIENT.publish_bulletin(body, id=record.id, topic=topic, headers=headers, refs=refs), record)
            query = Query(topics=[topic], key=headers["key"], ref=refs[0], id=record.id, from_time=record.interval.latest)
            self.assertEqual(list(CLIENT.search_records(query)), [record])
            self.assertEqual(list(CLIENT.search_records(replace(query, from_time=record.interval.latest + 1))), [])
        self.assertRaisesRegex(ProblemError, "id_conflict", CLIENT.publish_bulletin, "other", id=record.id)
        self.assertRaisesRegex(ProblemError, "expired", CLIENT.publish_bulletin, "late", not_after=before.earliest)
        self.assertTrue(Client(URL, DESK_TOKEN).publish_bulletin("desk").id.startswith("desk-"))

    def test_lost_responses_publish_once(self) -> None:
        with self.assertRaises(OutcomeUnknownError) as unknown:
            Client(LOSSY_URL, TOKEN, retry_timeout=0).publish_bulletin("first", topic="lossy")
        first = CLIENT.publish_bulletin("first", topic="lossy", id=unknown.exception.id)
        second = Client(LOSSY_URL, TOKEN).publish_bulletin("second", topic="lossy")
        self.assertEqual(list(CLIENT.search_records(Query(topics=["lossy"], page_size=1))), [first, second])
        self.assertRaises(TransportError, Client(CLOSED_URL, TOKEN, retry_timeout=0).publish_bulletin, "refused")

    def test_subscription_continues_after_the_state(self) -> None:
        query = Query(topic_prefix="state")
        records = [CLIENT.publish_bulletin("x", topic="state", headers={"key": "XYZ"}) for _ in range(2)]
        (page,) = CLIENT.search_pages(replace(query, latest_per_key=True))
        self.assertEqual(page.records, (max(records, key=lambda record: (record.interval.latest, record.sequence)),))
        position = page.position
        for _ in range(2):
            expected = CLIENT.publish_bulletin("next", topic="state")
            with Subscription([Client(CLOSED_URL, TOKEN), Client(URL, "wrong"), CLIENT], query, position) as subscription:
                self.assertEqual(read_record(subscription), expected)
                position = Position.parse_json(subscription.get_position().format_json())

    def test_subscription_gets_an_omitted_checksum(self) -> None:
        record = CLIENT.publish_bulletin("x")
        with Subscription([CLIENT], Query(topics=["unused"]), Position(after={record.sender: record.sequence})) as subscription:
            subscription.read_event()
            self.assertEqual(subscription.get_position().checksums, {record.sender: int(record.digest[:12], 16)})

    def test_permanent_refusals_end_a_subscription(self) -> None:
        record = CLIENT.publish_bulletin("x")
        self.assertRaisesRegex(ProblemError, "unauthorized", read_record, Subscription([Client(URL, "wrong")] * 2))
        for position in (Position(cluster="0" * 64), Position("", {record.sender: record.sequence}, {record.sender: 1})):
            self.assertRaisesRegex(ProblemError, "position_invalid", read_record, Subscription([CLIENT], position=position))

    def test_only_a_trusted_certificate_is_accepted(self) -> None:
        url, context = os.environ["TLS_URL"], ssl.create_default_context(cafile=os.environ["CA_FILE"])
        client = Client(url, TOKEN, ssl_context=context)
        record = client.publish_bulletin("x", topic="tls")
        with Subscription([client], Query(topics=["tls"])) as subscription:
            self.assertEqual(read_record(subscription), record)
        self.assertRaisesRegex(TransportError, "CERTIFICATE_VERIFY_FAILED", read_record, Subscription([Client(url, TOKEN)]))

    def test_stalled_write_times_out(self) -> None:
        """The body exceeds the socket buffers."""
        context = ssl.create_default_context(cafile=os.environ["CA_FILE"])
        client = Client(os.environ["TLS_URL"] + "/stalled", TOKEN, retry_timeout=0, ssl_context=context)
        self.assertRaises(OutcomeUnknownError, client.publish_bulletin, bytes(16 << 20))

    def test_invalid_arguments_are_refused(self) -> None:
        self.assertRaisesRegex(ValueError, "url", Client, "node:7001", TOKEN)
        self.assertRaisesRegex(ValueError, "token", Client, URL, "a\nb")
        self.assertRaisesRegex(ValueError, "after", Position.parse_json, '{"cursor": "x"}')
        self.assertRaisesRegex(TypeError, "topics", Query, topics="halt")


if __name__ == "__main__":
    unittest.main()
