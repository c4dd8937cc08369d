# The documents against the product

**Problem.** A model that read only the documents of 84cf6bb found 20 places where they contradict each other, and 23 where they promise less than the project's goal.
Another model then compared each with the code, after the fixes in the `bug-*` files. That was by reading: no cluster was run for it.

**Rule.** A contradiction is settled in favor of what the code does. A caveat goes only if a fix has ended it, and no promise is weakened to match a bug.

## Contradictions

| Subject | What the code does | Corrected |
| --- | --- | --- |
| An id lasts for good, or for 25 hours after a start from a checkpoint | For good, since [F15](bug-F15-skipped-ids-count-as-new.md). Only `dropped` from a node without its older bulletins needs an id of the last 24 hours. | The limit is gone from storage.md. api.md says "at any age". |
| Causes of `cursor_invalid` | Also damage that leaves the delivery order unknown | `client.Position`, OpenAPI |
| A start after the loss of a disk needs no operator step | The node's key must be in `roster_file` or in the rosters of `data_dir`, so a wiped node with a rotated key needs the updated file. | configuration.md |
| A data directory of an older format | Versions 3 and 4 are converted to 5. Others are refused. | storage.md |
| Epochs come in a later release | They exist. | No page here said otherwise. |
| Refusal within two poll intervals, or two poll periods | Periods, which a rate limit lengthens | configuration.md |
| The error bound of an NTP source | It includes the server's precision. | The pages here were right. |
| The meaning of 404 | No honest node had delivered it by `complete_through`. With `may_be_partial`, only this node is known to lack it. | `client.CodeNotDelivered`, OpenAPI |
| `live` describes the node, or the stream | Both: it is also false for an unconfirmed position, and for records that are skipped or under repair. | api.md, `client.Progress`, OpenAPI |
| The outcome of a publish that gets 500 | Unknown, and the client treats it so. A 500 is a bug, so the harness is right to fail it. | api.md, `client.CodeInternalError` |
| 503 for a partly delivered request at a closing | It gets 504 if its remainder fails. | epochs.md |
| A revoked token's stream ends in 1 s, or 1.5 s | A check every 0.5 s, of tokens that are at most 0.5 s old | api.md |
| The exit code for an edited proof | 1, but 2 for an unknown version or a file that is no longer JSON | auditing.md and formats.md agree. |
| A proof in UTF-16, or with other escapes | Valid in both verifiers, since [F67](bug-F67-verifiers-disagree.md) | Both pages, with that fix |
| Every export is signed | Those in `archive_dir` are not. | auditing.md, storage.md |
| The roster of any epoch verifies in Go | The methods of `RosterFile` do. `GetVerifiedProof` needs the proof's epoch or an earlier one. | auditing.md, api.md, its comment |
| Bulletins of the first release are all `unproven_release` | A member that has fetched them can have a later release time. | The changelog |
| Honest senders are refused only in large groups | At 61 members too ([K26](bug-K26-honest-relays-replaced.md)) | guarantees.md |
| Of two processes with one key, one publishes, or both | One is fenced once the peers report both. Before that they can sign conflicting entries. | network.md, harness.md |
| Votes travel through forwarders | Directly, at every size | `evidence.MaxSmallGroupSize` |

## Weaker promises

| Caveat | Verdict |
| --- | --- |
| Over `f` sources that lie by little, drift together or lie from a cold start cause no refusal | Stays: [K2](bug-K2-undetectable-lies.md) |
| A refusal, and correct time after a repair, take `max_round_age` and two poll periods | Stays. The wrong time is K2 and [K3](bug-K3-fast-moving-faults.md). |
| Faulty nodes, sources and counters share one `f`, and a repaired member counts for 2.5 s more | The first is the fault model. The second is K3. |
| A frozen machine or a bad counter serves wrong time | Narrowed to one poll and one round: [K1](bug-K1-frozen-counter.md) |
| A source that smears or misses a leap second is faulty, and NTP is not authenticated | Stays, as an assumption |
| A lost or old disk, and a duplicated or stolen key, count among the `f` | Stays, as an assumption. Beyond `f` lost disks, a group now continues from its newest backup, with the remainder of [F3](bug-F3-restore-from-backups-of-different-ages.md). |
| A faulty sender can widen its interval backward, and withhold a stamped bulletin | Stays. Nobody else knows when it accepted the bulletin, and the release time bounds its choice. |
| A past range is never final, and some bulletins have no release time | The first stays, since delays have no bound. Stripped certificates and closings no longer cause the second, but for the remainder of [F10](bug-F10-supplier-strips-certificates.md). The first release never had those votes. |
| Leaked old keys count as faulty in their epoch | Stays, as an assumption. They no longer prove a checkpoint beyond the closing ([F27](bug-F27-retired-keys-checkpoint.md)). |
| Past checkpoints and the synchronization log are lost with a disk | Ended for the checkpoints of whole days. The log is [K11](bug-K11-past-checkpoints.md). Without checkpoints, only the exporter still vouches. |
| No scrub, no report of a damaged last frame, and losses by the first release | The first two ended with [K6](bug-K6-no-scrub.md) and [K7](bug-K7-last-log-frame.md), except right after a power loss. The third is the remainder of [F2](bug-F2-first-release-locks.md). Nothing outlives all its disks. |
| Moved bulletins need `archive_dir`, and a hung mount delays other reads | The second ended with [K15](bug-K15-stalled-archive-dir.md). The first stays: the node refuses those reads, and its peers serve them. |
| Progress needs `n-f` members with correct sources, and not only a quorum | Stays: a vote needs trusted time, whose rule needs `n-f`. The two are equal at 61, 301 and 1,000 members. |
| A start from a checkpoint gets newer bulletins first, or never gets the older ones | Stays. A stream keeps its order, and such a node now counts against the margin ([K4](bug-K4-wiped-in-turn-without-history.md)). |
| A seal cannot be undone, an upgrade needs a quorum on one release, and a member that forked can stay blocked | Stays: [K21](bug-K21-seal-cannot-be-undone.md) and [K19](bug-K19-split-locks.md). The upgrade window is by design. |
| A node that is cut off serves time for `max_round_age`, and `live` allows a lag | Stays. That time is correct, and complete answers ask a quorum. The sample above 100 members is [K12](bug-K12-idle-peers-and-sampled-poll.md). |
| A node on an unwritable disk serves a frame that may be unsynced | Ended with K7 |
| Attacks cause delay or refusals at 61 members on small machines | Stays: K26, and [K28 to K31](bug-K27-refusals-on-overloaded-hosts.md) |
| Slow links interrupt time, and so can a flood of rounds in a large group | The first is narrowed: [K24](bug-F75-drop-in-bandwidth.md). The second stays, and has no test. |
| 301 nodes refuse a fifth of the peak load | Stays: K27 |
| 1,000 nodes do not start on one machine | Stays: [K14](bug-K14-large-group-does-not-start.md). Random schedules and the pause of a roster change are still not run above 100 members. |
| Memory can exceed 256 MiB in a large group | Stays: [K25](bug-K25-common-budgets.md), whose failing test covers only processor time |
| An opener broadcasts the readings as one bundle, and pings narrow the result | Stays, [by design](time-rounds.md). Each reading is signed and delivered reliably, and the `n-f` rule holds. The narrowing is not in a round's evidence. |
