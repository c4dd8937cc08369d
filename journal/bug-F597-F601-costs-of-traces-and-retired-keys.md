# F597 to F601: what the fixes of F3 and K305 broke

**Found by** a model-run check on real processes, with the fourth release as the control.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| F597 | Beside members of the fourth release, an upgraded follower never caught up, and `subscribe --roster` exited with 404. | A catch-up over one frame needed `/v1/evidence/entries`. | If that request fails, the reader takes the entries from frames of links, in descending windows. | `TestReadersCatchUpFromAnUpstreamWithoutReadyEntries` |
| F598 | With 307 MiB in a bucket, a subscription repeated one request for entries, and each attempt timed out after 40 s. | A reply had at least 256 entries, and each could need another segment. | A reply ends after about 500 ms. An unfinished trace doubles a subscription's timeout, since each fetch repeats its frame. | `TestReplyWithEntriesFromASlowArchiveEndsEarly` |
| F600 | Beside one faulty node, a resumed subscription got no record, although an honest one was listed. | The faulty node claimed that the position is at the newest link. The tracer took that height as the reader's progress, and dropped the honest turn's digests. | The first link must have the position's sequence before the tracer sees the height. | `TestFalseHeightDropsNoTraceOfAVerifiedFeed` |

| Option | Why not |
| --- | --- |
| F597: accept certificates alone from an upstream without entries | A faulty one would answer 404, and F3 would return. |
| F598: limit the segments of a reply | The count includes each switch between cached segments, so a reply for 61 senders would end after a few entries. |

**Cost.** An upstream of the fourth release sends whole links for each pass of a trace. With 6,000 bulletins, the subscription took 0.40 s, against 0.24 s from an upgraded one. No format changes.

## F599: the first record waited for the rest of its epoch

The trace descends from the head, so its time grows with the history. These are the seconds to one sender's first record, from a bucket with 20 ms of latency and 100 Mbit/s, in single runs:

| Archive | Fourth release | With the trace |
| --- | --- | --- |
| 30 MiB | 5.2 | 37, before the doubling of F598 |
| 307 MiB | 3.3 | 180 |

By reading, each sender that first appears in a later frame is traced alone, which repeats the read. No stored digest can shorten the trace, since a discarded branch has checkpoints too.
[Endorsements](bug-F599-first-record-waits-for-the-epoch.md) have since replaced the trace in most epochs.

## F601, a pinned checkpoint proves no later cutoff

In a forgeable epoch, a pinned export that ended in 2027 got `unproven_release` for a cutoff in 2030, in both verifiers. The two runs of [K305](bug-K305-release-time.md) differ only for a cutoff
before the pinned checkpoint that covers the link. For each later cutoff, that checkpoint proves `before`. So a day's hourly archive files would keep their verdicts, except in the cutoff's own file.
A timestamp token from before the closing tells the runs apart too.

The export was of a group that had grown from 1 member to 4 and retired no key. The rule is sound there, since the one tolerated faulty member can be the old quorum. Only the docs and the report's reason were wrong.

**Wrong guess: a fix needs a second pass,** since both verifiers report each bulletin before they know that its chain reaches the pinned end. The manifest already says whether the file is valid without that:
it is not if the range has the end's last sequence, and no gap or loss lets the chain skip a link. A reported bulletin counts only in a valid file.

**Fix.** Such a bulletin gets the end's `latest` as its delivery bound, and is `before` each cutoff from then on. The bound is no release, which would make it `late_release` for an earlier cutoff.
`ExportedBulletin.CompareWithCutoff` counts it. `Roster.CompareWithCutoff` cannot, so the marked test now calls the former, and also the second verifier. No format changes.

**What remains.** A part without a checkpoint of its own gets no bound, as the earlier epochs of an export of several. Only its last link shows whether its chain reaches the closing. Export that epoch alone.

**Tests.** `TestPinnedCheckpointProvesALaterCutoff`, `TestPinnedCheckpointProvesNoCutoffOfABulletinOffItsChain`, `TestPinnedCheckpointProvesNoCutoffAcrossALoss`.

**Marked test.** `TestExportOfSeveralEpochsProvesACutoffAfterTheClosing` shows what remains. Its control is the same export with a pinned checkpoint.
