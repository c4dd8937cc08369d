"""Applies each bulletin whose topic starts with "halt" to an SQLite database exactly once. docs/consuming.md explains it."""

import argparse
import sqlite3
import sys
from pathlib import Path

from quorate import Client, LossError, Position, Query, QuorateError, Record, Subscription

SCHEMA = """
CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY, position TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS bulletins (sender TEXT, sequence BIGINT, digest TEXT, body BLOB);
CREATE TABLE IF NOT EXISTS instruments (key TEXT PRIMARY KEY, topic TEXT, latest BIGINT, sender TEXT, sequence BIGINT);
CREATE TABLE IF NOT EXISTS corrections (sender TEXT, sequence BIGINT, corrected_sequence BIGINT);
"""

# Nodes deliver in different orders, so a bulletin replaces the state only if it is later in time order.
UPDATE_INSTRUMENT = """
INSERT INTO instruments VALUES (?, ?, ?, ?, ?) ON CONFLICT (key) DO UPDATE
SET topic = excluded.topic, latest = excluded.latest, sender = excluded.sender, sequence = excluded.sequence
WHERE (excluded.latest, excluded.sender, excluded.sequence) > (instruments.latest, instruments.sender, instruments.sequence)
"""


def apply_record(database: sqlite3.Connection, record: Record) -> None:
    database.execute("INSERT INTO bulletins VALUES (?, ?, ?, ?)", (record.sender, record.sequence, record.digest, record.body))
    if key := record.headers.get("key"):
        database.execute(UPDATE_INSTRUMENT, (key, record.topic, record.interval.latest, record.sender, record.sequence))
    for ref in record.refs:
        # Any member can refer to any bulletin, also to one that does not exist yet.
        if ref.sender == record.sender and ref.sequence < record.sequence:
            database.execute("INSERT INTO corrections VALUES (?, ?, ?)", (record.sender, record.sequence, ref.sequence))


def consume_feed(database: sqlite3.Connection, clients: list[Client], accepts_loss: bool) -> None:
    database.executescript(SCHEMA)
    with database:
        database.execute("INSERT INTO feed VALUES (1, ?) ON CONFLICT DO NOTHING", (Position().format_json(),))
        (saved,) = database.execute("SELECT position FROM feed").fetchone()
    with Subscription(clients, Query(topic_prefix="halt"), Position.parse_json(saved)) as subscription:
        while True:
            try:
                event = subscription.read_event()
            except LossError:
                if not accepts_loss:
                    raise
                subscription.accept_loss()
                continue
            position = subscription.get_position().format_json()
            if position == saved:
                continue
            # One transaction has the record's effects and the position after it. The comparison excludes a second consumer.
            with database:
                if database.execute("UPDATE feed SET position = ? WHERE position = ?", (position, saved)).rowcount != 1:
                    sys.exit("another consumer has changed the position")
                if event.record is not None:
                    apply_record(database, event.record)
            saved = position


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accept-loss", action="store_true", help="continue where a restore of the group may have lost bulletins")
    parser.add_argument("database")
    parser.add_argument("nodes", nargs="+", metavar="URL=TOKEN_FILE")
    arguments = parser.parse_args()
    try:
        items = (node.partition("=") for node in arguments.nodes)
        clients = [Client(url, Path(path).read_text(encoding="utf-8-sig").strip().partition("\n")[0]) for url, _, path in items]
        consume_feed(sqlite3.connect(arguments.database), clients, arguments.accept_loss)
    except (QuorateError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
