# The API: streams, request memory and retries

All figures are from a shared 32-core Linux machine whose load average was 45 to 170 from other work,
so times are upper bounds. Counts of writes and allocations do not depend on the load.

## One write for each group of streamed records

In a benchmark every node streams every record, so a system call for each group counts 61 times.
The guess was that one `Write` and one `Flush` on `net/http` make one system call. Counting the writes
on the connection showed otherwise:

| Bytes in a group | Chunked | Close-delimited |
| --- | --- | --- |
| 900, 3,000 | 1 | 1 |
| 11,000, 60,000 | 3 | 1 |

The chunk's header fills the connection's 4 KiB buffer, the remainder bypasses it, and the trailer needs
another write. A group at peak is an estimated 11 KB (12 records), so streams set `Transfer-Encoding: identity`. The cost is that
the end of the connection is not framed. A stream never ends normally, and a client drops a line without a
newline. Exports stay chunked, because their truncation must be an error.

Encoding a line with a 600-byte body takes 1.0 µs and no allocation (`BenchmarkEncodeStreamLine`); 70% of that is
the JSON library's string escaping. A word-at-a-time scan could save at most 0.13 cores across 61 nodes at
3,000/s, and was not built. Parsing the same bulletin takes 3.4 µs and 5 allocations (`BenchmarkParseContent`), at one node.

## Stalled subscribers

A stream reads from the store at the subscriber's pace, with no queue. A write timeout was rejected: it would cut
off `quorate subscribe | less`, and the memory is bounded without it. 512 subscribers that never read, each at the
start of 560,000 records, raised a node's RSS from 165 MiB to 315 MiB (peak 357), about 0.3 MiB each. The 513th got 429.

## Memory of publish requests

A limit on the body's size does not bound memory: `{},` is 3 bytes of JSON and about 80 bytes decoded. The decoder
therefore stops at the first excess item of `bulletins`, `refs` or `headers`. Bodies draw on one byte budget until their
answer, and large requests get only two thirds of it, so that bulk loads cannot starve a halt. 20 clients that each
sent three 15 MiB batches at once got 6 times 201 and 54 times 429, and RSS peaked at 171 MiB, from 95.

A refusal reads the rest of the body first. Otherwise the kernel resets the connection, and a client that
is still sending sees an unknown outcome in place of a definite 413 or 429.

## Refused or unknown

A 503 says that *this* request was not accepted, and nothing about an earlier attempt. The client therefore
remembers whether any attempt connected without a definite refusal, and then reports an unknown outcome, whatever the
last answer was. The exception is 409: all attempts had the same content.

For JSON Lines, a random id for each line would make a failed run impossible to repeat. Ids are `PREFIX-LINE`, so one
short `--id` makes the whole file idempotent.

## Resuming a stream

A cursor holds only a position. `from=now` gives the client no sequences to fall back on after a 410, so the client
reads the delivered sequences from the status and starts with `after=`. Putting `after` into every cursor was rejected: it adds about
1 KB to each line at 61 members.

`subscribe --cursor-file` first saved the position whenever its read buffer was empty. Replaying 500,000 records took 17.8 s,
against 5.2 s without the file. With at most one save in 50 ms it takes 3.5 s, against 3.3 s (a later, less loaded run).

Decoding pages in one pass, in place of `Record.UnmarshalJSON`'s two, saved 1% to 10% of `query`'s time in three
alternating runs. It duplicated logic, and was dropped.

## Fault margin without an agreed time

The first version counted each source without a verdict as failed while rounds failed. But without an agreed time no source
has a verdict, so it would have reported every member as failed. The margin is now at most -1 in that state, and accuses nobody.

## Rules and limits in detail

As built at `dea746a49`. Since then, a read that names a later member [reports its gap](../docs/api.md#gaps).

### Deadlines

```json
{"id": "halt-8842", "body": "ABC halted", "not_after": "2027-01-06T14:30:02Z"}
```

A bulletin with `not_after` is delivered only if its `interval.latest` is at or before that instant, which every voter checks. Otherwise it is *dropped*:
it has no sequence and is never delivered. Compute the deadline from [`/v1/time`](../docs/api.md#time), not from the client's clock.

| Request | Answer |
| --- | --- |
| Every bulletin is dropped | 410 `expired`. No earlier attempt with those ids is delivered either. |
| Some items of a batch are dropped | 207 and `{"bulletins": [records], "dropped": [indexes]}`. The others keep their order, and their sequences have no gap. |
| The `id` is delivered already | Its first record, whatever the deadline. `not_after` is not part of the content, the record or the proof. |
| The `id` was dropped | It is new again, so a later `not_after` publishes it. |

A bulletin is dropped at once if its deadline is nearer than the node's *lead time*: 20 ms plus two round trips, and more above 64 members. A deadline that passes in flight
delays the node's later bulletins by two cycles, and by up to 0.5 s more if that has just happened. Each such miss doubles the lead time, and five
block lifetimes (10 s) without one halve it. So short deadlines cannot starve other publishers.

**In an outage,** the answer depends on what the node can know:

| The bulletin | Answer |
| --- | --- |
| Has left the node | None until a quorum is back, or 504 at the timeout. The others may have stamped it in time, and can deliver it however late. Its proof then shows the [late release](../docs/auditing.md#cutoffs). |
| Has not left, and has no `id` | 410 by the deadline. |
| Has not left, and has an `id` | 503: this request is not published, but a restarted or [second process](../docs/network.md#two-processes-with-one-key) may have delivered a copy. 504 if other items of the batch are delivered. |

Repeat a request with an `id` to learn its outcome. Its 410 or 207 always waits for the deadline, and for a quorum's reply from after it.
A subscriber that was cut off or down receives timely bulletins late: one that must not act on an old halt compares `interval.latest` with `/v1/time`.
Other members' nodes may have seen the content of a dropped bulletin, though no honest one serves it.

### Checksums in a stream

A group whose disks are rolled back [without a mark](../docs/operations.md#restore-the-whole-group) can reuse sequences. To detect that, send `Quorate-Checksums: SENDER:CHECKSUM,...` with `after`, where a checksum
is the first 12 hex digits of that record's `digest` as a decimal number. A node that has another record there answers 410 `position_invalid`. While it lacks one of the records, it sends only progress lines, whose cursor includes the pending comparisons.
If it cannot read one, or its [checkpoint](../docs/storage.md#a-start-from-a-checkpoint) has skipped one, it compares a peer's certified copy. If it gets none, it answers 503 for an unreadable record, and keeps asking for a skipped one.
The same header of the response has the checksums that the request omitted, including those of the cursor's pending comparisons. The header has no effect on any other record before the cursor.
The response waits for the omitted checksums. If the comparisons need over 2 s, it starts with the others pending. A later mismatch ends the stream, and a request with its last cursor gets the 410.

### Gaps

A group that [continues from backups](../docs/operations.md#restore-the-whole-group) cannot know which sequences it had issued. Every sender therefore continues above a *floor*, the time of the restore in microseconds, about 1.8e15.
The skipped sequences are a *gap*: each was never issued, or its bulletin is lost. So are earlier bulletins that no backup has. The status lists all gaps. They are final, and the id of a lost bulletin counts as new.

| Request | Answer |
| --- | --- |
| A record or proof in a gap, or an export of only such sequences | 410 `not_stored` |
| A search or export that may select a bulletin of a gap | The retained bulletins, with `may_be_partial` and `"lost": {"SENDER": 1800000000000000}`, the end of each sender's last such gap. An export has that in `Quorate-Lost`. |
| The outcome of an id without a record | 410 `not_stored`, unless `from_time` says that the id was first used after the restore |
| A stream, unless its `from_time` is after the gap | It continues. A progress line with `lost` precedes the sender's first record after the gap, and each later one repeats it. **If your last sequence of that sender is lower, you may have missed bulletins.** |

A gap's bulletins can have any id or topic, and any time from their sender's last start, or from `window_bytes` bulletins earlier if that is later, until a few seconds after the restore.
A member that joins later also starts above the floor. Its gap is in no `lost`: a progress line has the floor in `passed`.
