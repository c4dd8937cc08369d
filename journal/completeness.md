# Answers that say "none" or "all"

## The problem

Outside checks of f8b9345 found four ways in which a client took a part for the whole, each with exit code 0.

| Finding | What happened | Cause |
| --- | --- | --- |
| A4 | A partitioned node exported 4,122 of 10,628 bulletins as VALID, and a search said "no bulletin matches". | The API checked only `CaughtUp`, which is set once after a start and stays set through a partition. |
| A7 | A cursor file used against a new cluster printed 3 of 10 halts. | The cursor was refused, correctly, and the client fell back to sequences, which name no cluster. |
| A8 | A truncated export replaced a valid one. | The node signals a failure by aborting the connection. Behind an HTTP/1.0 proxy, that is also how a response ends. |
| A14 | `--from-time D --to-time D` gave an empty VALID file. | A date was an instant. |

Our tests missed them because they asked only healthy or freshly started nodes, over direct connections. One acceptance
test even required the 404 from a node without a quorum.

## Which answers wait

| Option | Cost | Why not |
| --- | --- | --- |
| Refuse unless `live` | None | A node stays live for up to 2.5 s after a partition, and would deny a halt of that period. |
| Also state `complete_through` | None | True, but `quorate query` still prints "no bulletin matches", and nobody compares the time. |
| Wait only if the range ends after `complete_through` | A poll for recent ranges | A range is of stamps, and a late release has an old stamp. Two rules, and the weaker one is invisible to the user. |
| **Wait for every 404, first page and export** | A poll each, shared by concurrent requests | Chosen: one rule, which an acceptance probe can check. |

With 4 nodes on one 32-thread machine at a load average of 25, so with noise, 41 sequential `curl` requests each:

| Request | Median | Maximum |
| --- | --- | --- |
| A search | 40.8 ms | 47.6 ms |
| The same with `allow_stale=true` | 1.5 ms | 2.0 ms |
| A 404 | 39.9 ms | 46.3 ms |
| A record on disk | 1.3 ms | 3.0 ms |

I did not measure 61 nodes, where polls are paced more slowly. Publishing, streams, and records and proofs on disk never wait.

- **The wait holds no slot.** My first plan waited inside the handler. With 8 search slots and polls of up to 250 ms, that allows 32
  searches a second, by calculation. A handler now returns `errMustConfirm`, and the router waits and runs it again.
- **The first page waits, not the last.** Waiting at the last page needs a second scan. Pages follow the delivery order, so the
  last one covers whatever the store had at the first, and a page token needs no new field.
- **A search by sender and id tries the store first.** It is the usual check after a publish, and a match is the whole result.
- **An export of sequences that are all on disk** was served by a node that was catching up. It is now refused like any other,
  because the file states `complete_through`.

## Positions

The cursor format is unchanged: it already commits to a random value of its data directory. The cluster id travels beside the sequences,
in a header and a parameter, and in `client.Position`. A file of f8b9345 has none. If its cursor is valid, that proves the cluster. If not, it is
either of another node or of another cluster, and nothing in the file tells which. Refusing would break failover right after the upgrade, so
`subscribe` resumes, prints a notice, and saves the cluster id. Checked with a data directory, a cursor and a cursor file that f8b9345 wrote.

A sequence above the node's own is an error only after a quorum poll. A node that is not live could refuse such a stream with 503, but
that is the usual case after a wipe, where subscribers should follow the catch-up. It streams with `live` false until it can tell.

A cluster that loses every disk and keeps its roster was not detected, once it had passed the saved sequences. [Checksums](bug-K9-position-of-a-lost-history.md) now detect it.

## The end of a file

HTTP trailers and chunked framing do not pass an HTTP/1.0 proxy, and the size of an export is not known in advance. Verifying the file needs
the roster, which a client may lack. Both formats end in a zero size and a signature, so the client follows the frame sizes to that point. A
test cuts a real export, synchronization log and proof at every byte.

A cursor file was not synced, since a position that is more durable than the output skips records. But a power loss can then leave it empty,
which replayed from the start. `subscribe` now syncs the output, if that is a file, and then the position, at most four times a second.
