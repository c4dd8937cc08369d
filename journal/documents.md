# The documents against the product

**Problem.** A model that read only the documents of 84cf6bb found 20 places where they contradict each other, and 23 where they promise less than the project's goal.
Another model then compared each with the code, after the fixes in the `bug-*` files. That was by reading.
A third model repeated the comparison after F210, and [ran the manual](#the-manual-on-real-processes). The tables have its verdicts, and "Run" marks those that it saw on real processes.

**Rule.** A contradiction is settled in favor of what the code does. A caveat goes only if a fix has ended it, and no promise is weakened to match a bug.

## Contradictions

| | Subject | What the code does | Corrected |
| --- | --- | --- | --- |
| C1 | An id lasts for good, or for 25 hours after a start from a checkpoint | For good, since [F15](bug-F15-skipped-ids-count-as-new.md). Only `dropped` from a node without its older bulletins needs an id of the last 24 hours. The id of a bulletin that every member has lost counts as new ([F120](bug-F120-lost-bulletins-in-complete-answers.md)). | The limit is gone from storage.md. api.md says "at any age". operations.md and guarantees.md have the loss. |
| C2 | Causes of `cursor_invalid` | Also damage that leaves the delivery order unknown, and lost bulletins that return. Run for a restored disk. | `client.Position`, OpenAPI |
| C3 | A start after the loss of a disk needs no operator step | The node's key must be in `roster_file` or in the rosters of `data_dir`, so a wiped node with a rotated key needs the updated file. Run. | configuration.md |
| C4 | A data directory of an older format | Versions 3 and 4 are converted to 5. Others are refused. Run for version 4, and for a downgrade. | storage.md |
| C5 | Epochs come in a later release | They exist. Run. | No page here said otherwise. |
| C6 | Refusal within two poll intervals, or two poll periods | Periods, which a rate limit lengthens | configuration.md |
| C7 | The error bound of an NTP source | It includes the server's precision. | The pages here were right. |
| C8 | The meaning of 404 | No honest node had delivered it by `complete_through`. With `may_be_partial`, only this node is known to lack it. Run for the first. | `client.CodeNotDelivered`, OpenAPI |
| C9 | `live` describes the node, or the stream | Both: it is also false for an unconfirmed position, and for records that are skipped or under repair. | api.md, `client.Progress`, `client.Health`, OpenAPI |
| C10 | The outcome of a publish that gets 500 | Unknown, and the client treats it so. A 500 is a bug, so the harness is right to fail it. | api.md, `client.CodeInternalError` |
| C11 | 503 for a partly delivered request at a closing | It gets 504 if its remainder fails. | epochs.md |
| C12 | A revoked token's stream ends in 1 s, or 1.5 s | A check every 0.5 s, of tokens that are at most 0.5 s old. Run: 0.5 s. | api.md |
| C13 | The exit code for an edited proof | 1, but 2 for an unknown version or a file that is no longer JSON. Run in both verifiers. | auditing.md and formats.md agree. |
| C14 | A proof in UTF-16, or with other escapes | Valid in both verifiers, since [F67](bug-F67-verifiers-disagree.md). Run. | Both pages, with that fix |
| C15 | Every export is signed | Those in `archive_dir` are not, and verify. Run. | auditing.md, storage.md |
| C16 | The roster of any epoch verifies in Go | The methods of `RosterFile` do. `GetVerifiedProof` needs the proof's epoch or an earlier one. | auditing.md, api.md, its comment |
| C17 | Bulletins of the first release are all `unproven_release` | A member that has fetched them can have a later release time. | The changelog |
| C18 | Honest senders are refused only in large groups | At 61 members too ([K26](bug-K26-honest-relays-replaced.md)) | guarantees.md |
| C19 | Of two processes with one key, one publishes, or both | One is fenced once the peers report both. Before that they can sign conflicting entries. Run for the fence. | network.md, harness.md |
| C20 | Votes travel through forwarders | Directly, at every size | `evidence.MaxSmallGroupSize` |

## Weaker promises

| | Caveat | Verdict |
| --- | --- | --- |
| W1 | Over `f` sources that lie by little, drift together or lie from a cold start cause no refusal | Stays: [K2](bug-K2-undetectable-lies.md), and a repair that stops just short is [F193](bug-F193-partial-repair-ends-suspicion.md). |
| W2 | A refusal, and correct time after a repair, take `max_round_age` and two poll periods | Stays. The wrong time is K2 and [K3](bug-K3-fast-moving-faults.md). |
| W3 | Faulty nodes, sources and counters share one `f`, and a repaired member counts for 2.5 s more | The first is the fault model. The second is K3. |
| W4 | A frozen machine or a bad counter serves wrong time | Narrowed to one poll and one round: [K1](bug-K1-frozen-counter.md) |
| W5 | A source that smears or misses a leap second is faulty, and NTP is not authenticated | Stays, as an assumption |
| W6 | A lost or old disk, and a duplicated or stolen key, count among the `f` | Stays, as an assumption. Beyond `f` lost disks, a group now continues from its newest backup, with the remainder of [F3](bug-F3-restore-from-backups-of-different-ages.md). |
| W7 | A faulty sender can widen its interval backward, and withhold a stamped bulletin | Stays. Nobody else knows when it accepted the bulletin, and the release time bounds its choice. |
| W8 | A past range is never final, and some bulletins have no release time | The first stays, since delays have no bound. Stripped certificates and closings no longer cause the second. The first release never had those votes. |
| W9 | Leaked old keys count as faulty in their epoch | Stays, as an assumption. They no longer prove a checkpoint beyond the closing ([F27](bug-F27-retired-keys-checkpoint.md)). |
| W10 | Past checkpoints and the synchronization log are lost with a disk | Ended for the checkpoints of whole days. Peers now restore the log too, except that of an epoch with many retired keys ([K11](bug-K11-past-checkpoints.md)), so the runbook no longer keeps every old one. Without checkpoints, only the exporter still vouches. |
| W11 | No scrub, no report of a damaged last frame, and losses by the first release | The first two ended with [K6](bug-K6-no-scrub.md) and [K7](bug-K7-last-log-frame.md), except right after a power loss. The third ended with [F2](bug-F2-first-release-locks.md), which leaves a refusal. Nothing outlives all its disks. |
| W12 | Moved bulletins need `archive_dir`, and a hung mount delays other reads | The second ended with [K15](bug-K15-stalled-archive-dir.md). The first stays: the node refuses those reads, and its peers serve them. |
| W13 | Progress needs `n-f` members with correct sources, and not only a quorum | Stays: a vote needs trusted time, whose rule needs `n-f`. The two are equal at 61, 301 and 1,000 members. |
| W14 | A start from a checkpoint gets newer bulletins first, or never gets the older ones | Stays. A stream keeps its order, and such a node now counts against the margin ([K4](bug-K4-wiped-in-turn-without-history.md)). |
| W15 | A seal cannot be undone, an upgrade needs a quorum on one release, and a member that forked can stay blocked | Stays: [K21](bug-K21-seal-cannot-be-undone.md) and [K19](bug-K19-split-locks.md). The upgrade window is by design. |
| W16 | A node that is cut off serves time for `max_round_age`, and `live` allows a lag | Stays. That time is correct, and complete answers ask a quorum. The sample above 100 members is [K12](bug-K12-idle-peers-and-sampled-poll.md). |
| W17 | A node on an unwritable disk serves a frame that may be unsynced | Ended with K7 |
| W18 | Attacks cause delay or refusals at 61 members on small machines | Stays: K26, and [K28 to K31](bug-K27-refusals-on-overloaded-hosts.md) |
| W19 | Slow links interrupt time, and so can a flood of rounds in a large group | The first is narrowed: [K24](bug-F75-drop-in-bandwidth.md). The second is [F232](bug-F232-flood-of-time-rounds.md). |
| W20 | 301 nodes refuse a fifth of the peak load | Stays: K27 |
| W21 | 1,000 nodes do not start on one machine | Narrowed: they still lose their time, and may not become ready ([K14](bug-K14-large-group-does-not-start.md)). Random schedules and the pause of a roster change are still not run above 100 members. |
| W22 | Memory can exceed 256 MiB in a large group | Stays: [K25](bug-K25-common-budgets.md). Abandoned locks take 301 MiB at 1,000 members, where the page said 216. A lagging node is [F177](bug-F177-unconfirmed-runs-stay-in-memory.md). |
| W23 | An opener broadcasts the readings as one bundle, and pings narrow the result | Stays, [by design](time-rounds.md). Each reading is signed and delivered reliably, and the `n-f` rule holds. The narrowing is not in a round's evidence. |

## The manual on real processes

The README's commands ran in a fresh clone, and the shell examples of api.md, cli.md and auditing.md against `quorate dev`. Five nodes then went through the set-up between firms,
a roster change with a rotation, a stolen key, a move, tokens, TLS, both restores, an upgrade from 84cf6bb with retention, a start from a checkpoint and a lost `archive_dir`.
Each did what its page says. Flags, settings, metrics, problem codes and the API's limits were compared with the code or tried at their bounds.

| Found | Corrected |
| --- | --- |
| Two messages gave a false cause. | [F219](bug-F219-live-node-called-not-live.md) |
| The changelog had no step for addresses, the limit on leaving hosts, leap announcements, new answers, sparse files and Go programs. The costs in the `bug-*` files showed them. | The changelog |
| `fault_margin` is not always `fault_bound` minus the failed members: those that only wait lower it to no less than -1. | api.md, `client.Status` |
| Bounds of `archive_period` and `local_retention`, the status for each size limit, and the effect of `fetch_history` on the synchronization log were missing. | configuration.md, api.md |
| The README named three of the known issues as all cases of undetected wrong time. The guarantees mentioned the open bugs only at their end. | Both |

**Not run:** the package's installation and systemd (it was only built), chrony, separate machines, and any group above five members. The figures in the pages on the protocol
were compared with the code's named constants, which showed no mismatch. Those that the code derives at run time were mostly not traced.

## From 66,000 words to a manual

The README and `docs/` had grown to 66,000 words, mostly because each fix added its exception to a page. Shorter sentences would have made them denser still.
So each page now has the ordinary case, and the limits on which a reader can act. That leaves about 38,000 words.

- Lists of fields, flags, metrics, alerts and packages are left to the OpenAPI file, `--help`, the help texts, the alert rules and the package comments.
- Timeouts, constants and rare cases of the protocols are at the end of their decisions' files here, with the commit at which they held. The code is their authority.
- `formats.md` is not shortened, because a verifier needs every rule. It also has the synchronization log now.
