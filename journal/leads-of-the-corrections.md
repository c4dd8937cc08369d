# Leads of the corrections

A lead is a suspicion from reading, or from one run, that nobody had shown. Each has a verdict here: shown, refuted, or not reached.

## Leads from reading the fixes

| Lead | Verdict |
| --- | --- |
| The cursor of a pending comparison lacks the effect of `after` | Shown and fixed: [F217](bug-F217-pending-cursor-lacks-after.md) |
| A faulty sender forces changes of relay by hiding its batches | Shown and fixed: [F218](bug-F218-hidden-batches-replace-relays.md) |
| A status with 20 accused members exceeds the client's limit for a response | Refuted: the client limits only error bodies. The node's memory was at risk instead: [F221](bug-F221-status-repeats-rosters-in-memory.md), fixed. |
| A review batch that ends at a damaged row stays uncopied | Shown and fixed: [F321](bug-F321-damaged-row-fails-its-review-batch.md) |
| Checkpoint anchors and closed epochs may take a discarded branch from one peer, as the catch-up does | Both shown in package tests: [F284](bug-F284-catch-up-takes-a-discarded-branch.md). Not fixed. |
| A load ended with a damaged archive file that was not repaired | [Forced, and the scrub repaired it](#damage-that-no-read-meets) |
| The harness's `hide-confirmation` once never acted on two cores | Shown and fixed: [F319](bug-F319-reveal-precedes-the-certificate.md) |
| The fix of F206 refunds a cost that it never charged | [True, and harmless](#a-refund-without-a-charge) |
| The budget of F165 starves honest peers from 31 members on | [Refuted](#the-budget-for-undelivered-links) |
| A witness checks a checkpoint's height and sequence separately | [True, and harmless](#height-and-sequence-of-a-checkpoint) |
| A faulty relay takes honest nodes' processors | [It has no budget, but caused no refusal](#the-processor-time-of-the-current-relay). Not fixed. |
| Several faulty peers in a row can each delay a fetch by a third of the maximal lag | Shown in the simulator: [F294](bug-F294-outdated-reply-time-delays-fetches.md#several-faulty-peers-in-a-row). Not fixed. |

### Damage that no read meets

The load damages random bytes of archive files, takes a full export, and verifies all files at its end. But a read with a cached index needs neither a file's start nor its signature.
On 4 unchanged processes, each got one altered byte in a file of 43,534 bytes, and then a full export:

| Offset | The export | The file was valid again |
| --- | --- | --- |
| 1,500 and 20,000 | Failed | At the first check, 3 s later |
| 100, and 10 before the end | Succeeded | 59 s after the node's start, at the scrub's first read |

All records were then correct at each node. The scrub reads one random file a minute, and the load ends after 100 s with about 20 files at each node, so it can end first. No promise is broken.
`TestScrubRestoresAFileWhoseDamageNoReadMeets` fails without that read. The files of the original run were not available, so its cause is inferred.
Six further runs of the load passed, five of them with retention and 32 damaged or deleted archive files in all.

### A refund without a charge

By reading. A relay refunds 50 µs for each ready or opening entry in its block, and three kinds of those were never submitted to it: its own, the locks of an unreachable sender that it finishes,
and the ready entries of its predecessor's last two blocks. A refund ends at the debt and leaves no credit (`FairShare.Charge`). A node never pauses itself, and an unreachable sender has nothing to spend.
The third kind occurs once in a term, for entries whose chain the relay holds. That is at most a chain of 64 for one sender, or about 4 ms with the refund of their signatures, against a burst of at least 83 ms.

### The budget for undelivered links

From 32 members on, one reply of 1 MiB exceeds a peer's burst. But each pair of members has its own budget, which no third member can spend, and a peer without debt gets a reply of any size.
A link that needs a fetch has `f+1` honest holders, and delivered links come from the disk, outside this budget.

In the simulator, `f` honest members got no block with entries and no push, while `f` others neither confirmed nor supplied anything. So no link was delivered without such fetches.
Ten senders offered bodies of 200 KiB for 4 s. These are single runs of one seed:

| Members | Fetches refused | Until all is delivered | The same without the budget |
| --- | --- | --- | --- |
| 31 | 9 of 160 | 4.22 s | 4.22 s |
| 61 | 31 of 338 | 5.48 s | 5.48 s |

### Height and sequence of a checkpoint

By reading. A faulty collector can get signatures for a height and a sequence that belong to different links. Each still lies between the signer's certified head after `Earliest` and its delivered head before `Latest`,
so each is true by itself, and nothing uses them as a pair. Exports and both verifiers take their ranges from the sequences. A start from a checkpoint takes the heights, and its sequences from the fetched links.
Coverage and a closing bound each separately. `TestFalseStatementGetsNoQuorum` already varies a sequence without its height.

### The processor time of the current relay

A temporary harness behavior served as the relay, and also sent every honest node a block of 1,024 opening entries again and again. The honest processes were unchanged.
These are single runs of 20 s, with 4 members, 300 bulletins a second and `GOMAXPROCS=2`, on 32 cores at a load average of 130 to 210:

| Flood | Cores of the median node | Changes of relay | p99 | Refusals |
| --- | --- | --- | --- | --- |
| None | 0.36 | 1 | 93 ms | 0 |
| A block every 25 ms | 0.44 | 0 | 66 ms | 0 |
| The same with invalid signatures | 0.57 | 0 | 54 ms | 0 |
| That every 12 ms | 0.57 | 1 | 122 ms | 0 |
| 20,000 announcements a second | 0.52 | 2 | 187 ms | 0 |

So a relay can waste processor time and keep its role. The waste limits itself: a node handles one message of a connection at a time, with at most four goroutines, and the relay's real blocks wait behind its flood.
With a block every 3 ms the relay changed in each of three runs, also at 2 bulletins a second.

No budget was added. One for valid blocks would cap an honest relay's throughput, and one for the other messages would leave the flood of valid blocks.
Not reached: a flood through the forwarders of a tree, and one in a group without any publish.

### Leads that nobody has tried

| Lead | From |
| --- | --- |
| The page's notice of lost bulletins ends after 100 further ones, which may be older | F344 |
| After three missed epochs, their logs refilled the 23 MiB that retention had freed, and the node stayed unready | F334 |
| If all sources of a refused drift are repaired at a leap second, time was still refused 65 s later. That may be F213. | F337 |
| Silent faulty peers that are drawn in a row double a fetch's retry timeout | F323 |
| A `roster_file` that becomes invalid between the check and the change may bring back the successor of the node's start | F318 |
| The memory of `traceAncestry` grows with the history | F312 |

## Leads on streams and exports

| Lead | Verdict |
| --- | --- |
| The header limit is fixed at the start, so a grown group's position gets 431 | Shown: [F330](bug-F330-header-limit-is-fixed-at-the-start.md). Not fixed. |
| One connected, silent member makes concurrent exports by time queue | Shown: [F331](bug-F331-silent-member-queues-checkpoint-searches.md). Only a delay with the default block lifetime, but a timeout with one of 20 s. Not fixed. |
| The fetch of past checkpoints skips a day whose only checkpoint starts within two block lifetimes after midnight | [True, and exports stay proven](#a-checkpoint-just-after-midnight) |
| `FromNow` can return old bulletins after a partition | Documented behavior: [the API](../docs/api.md) says so for `from=now` while `live` is false, and [F84](bug-F84-from-now-at-an-empty-node.md) says why the client does not wait for `live`. |

### A checkpoint just after midnight

The walk searches backward from a midnight, and forward from two block lifetimes after it. If a day's only checkpoint lies between them, the forward result is of a later day, and the walk continues from there.
No export of a whole day can end at the skipped checkpoint. One that started there starts at the previous checkpoint instead, so its period still encloses the day.

On 4 unchanged processes, five days were exported at two nodes, before and after every disk was wiped in turn. All exports passed `verify --require-complete` in three runs.
After the wipes, those of two days started one checkpoint earlier, by about 16 s. The runs do not isolate the cause: they also had a roster change at that midnight, and did not wait for the walk between the wipes.

## Leads of the independent check of the second release

| Lead | Verdict |
| --- | --- |
| A faulty reply moves a start from a checkpoint below the peers' history | Shown: [F89](bug-F89-start-below-the-peers-history.md) |
| Id queries have little budget | Shown: [F86](bug-F86-id-queries-starve-reads.md) |
| Time messages and heartbeats have no budget | Shown: [F87](bug-F87-time-and-heartbeat-floods.md) |
| An older store's last link cannot be repaired | Shown: [F95](bug-F95-last-older-link-unrepairable.md) |
| Exports fail on a run of over 4,096 links without certificates | Refuted by `TestExportOfLongRunWithoutCertificateIsValid`. Such a run is [split](bug-F107-segment-splits-a-run.md), and its first part has no release time. |
| Retention fails on such a run | Refuted in a temporary package test: a run of 4,200 links was moved, its files verified, and its links and its first proof were read back. |
| The forced end of an export's segment drops release times, with a window of 4 MiB | Shown: [F107](bug-F107-segment-splits-a-run.md) |
| After all keys have changed, nobody can export an earlier synchronization log | Shown: [F78](bug-F78-log-after-key-rotation.md) |
| `publish --jsonl --json` dies in a closed pipe without its hint | Shown: [F79](bug-F79-publish-into-closed-pipe.md) |
| `subscribe` exits after the renewal of a self-signed certificate | Shown: [F80](bug-F80-renewed-certificate.md) |
| A roster change raises a false `archive_unavailable` | Shown: [F96](bug-F96-false-archive-unavailable.md) |
| `/v1/outcome` says `pending` for a delivered id | Shown: [F90](bug-F90-pending-after-delivered.md) |
| After a restore from backups of different ages, one node stays unready for 60 s | Not reproduced in 8 runs with the fix of [F3](bug-F3-restore-from-backups-of-different-ages.md), which names two possible causes. |

That check also named what it had never tested from outside:

| Subject | Verdict |
| --- | --- |
| Over 31 members with a liar | Not reached by an independent test. The project's harness has [such runs](scenario-sweep.md). |
| The rules above 100 members | Not reached by an independent test. [K12](bug-K12-idle-peers-and-sampled-poll.md) and [K14](bug-K14-large-group-does-not-start.md) have the project's own findings. |
| `time_source = "system"` | Not reached. An [earlier check](independent-check.md) ran it with a replaced `maxerror`. |
| A host's suspend | Not reached. [Its tests](time-repair.md#suspend) replace the kernel's clocks. |
| The systemd unit | Not reached: systemd never ran. Reading and a bind mount by hand gave [F184](bug-F184-unit-needs-archive-volume.md) and [F155](bug-F155-self-bind-hides-unused-mount-point.md). |
| Checkpoints across midnight | Not reached from outside. [K11](bug-K11-past-checkpoints.md) has a package test of past days. |
| Shards on slow links | Shown: [F152](bug-F152-slow-links-outlast-the-drop.md). [K24](bug-K24-time-on-slow-links.md) is open. |
