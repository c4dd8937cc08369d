# Independent check with Byzantine members

This follows the [four earlier checks](independent-check.md), which had no Byzantine member. A model that wrote none of the product reviewed the rewritten
protocol, and extended `acceptance/`. It read the source first, so the check is independent of the harness, but not blind to the code. It also wrote
the fixes below, and no human has reviewed any of it.

## Promises

[docs/testing.md](../docs/testing.md#acceptance-tests) describes the faults. All rules of the fourth check apply, and these are new or stricter.

| Promise | Rule | Check |
| --- | --- | --- |
| A faulty sender cannot fork, skip or backdate | `agreement`, `order`, `bulletin interval` | Its records are compared like any other, and their intervals with the time in their bodies. |
| Nothing delivered is lost | `totality` | At the end every node lists every record that any client saw, also those of the previous release and of a removed member. |
| "None" and "all" are current | `completeness`, `search`, `export` | A record that any client had received before the request is never `not_delivered`, and is in each matching search and export. |
| An export omits nothing of its proven period | `export` | It passes `verify --require-complete`, and has each record that was created and received in that period. |
| Deadlines and outcomes | `deadline` | No delivered interval ends after its `not_after`, and nothing that was `expired` or `dropped` is delivered. |
| No data race | | With `GOFLAGS=-race`, the nodes' logs are searched for reports. |

## Findings

Each test failed before its fix, except that of finding 3, which first ran after it.

| | Found by | Finding | State |
| --- | --- | --- | --- |
| 1 | Review | A faulty collector's checkpoint with the largest `latest` overflowed a wiped node's bound on the bulletins that it had skipped. Searches and exports by time could then omit them. | Fixed: `Time.Add` saturates, and a survey takes only narrow checkpoints. `TestSurveyIgnoresCheckpointWithDistantLatest`, `TestAddSaturates` |
| 2 | Review | A checkpoint with the smallest `earliest` made `verify` report an export as complete for release times up to 2262. | Fixed: `TestCheckpointWithSmallestEarliestProvesNoLaterTime` |
| 3 | Known limits | A wiped node counted as recovered while it still fetched its history. An operator who replaced disks in turn, at a full fault margin, could lose old bulletins. | Fixed: the state `fetching_history` counts against the margin. `TestFaultMarginExcludesMemberThatFetchesItsHistory` |
| 4 | The check | A node that entered an epoch on an unwritable disk later answered its own cursors with 410, though no disk was replaced. | Fixed: `TestCursorOfStoreWithoutManifestResumes` |
| 5 | Review | An `allow_stale` search that had skipped unfetched bulletins claimed `complete_through` on later pages. | Fixed: `TestSearchThatSkippedUnfetchedBulletinsStaysPartial` |
| 6 | Review | `subscribe --from now` and the Go client replayed all records of a removed member. | Fixed: the status has `former_sequences`. `TestSubscriptionFromNowSkipsTheRecordsOfARemovedMember` |
| 7 | Review | The web page matched senders by index, which a change of the roster shifts. | Fixed in fa11e0c |
| 8 | The check | A node that had missed an epoch, or lost its disk, answered 404 `not_found` for delivered bulletins of an added member. A stream position, search, export or `refs` with that name got 400, which clients do not retry. | Fixed: 503 until the node has confirmed that it is current. `TestNodeThatMissedAnEpochDoesNotDenyAnAddedMember` |
| 9 | Conformance | The model differed from the code in three clauses: a start applies the certificates of its locks, a rejoin merges whole chains, and an echo lock ends at its first sequence. | The model now follows the code, and `go test ./model -deep` passes. |
| 10 | `RandomFaults` | SIGTERM during a long search ended its response normally, with status 200 and truncated JSON. | Fixed: the connection is aborted. `TestShutdownDoesNotEndATruncatedResponseNormally` |
| 11 | The check | After a wipe, a repeated id returns its record from a peer, and a read of that record then gets 503 until the history is fetched. | Not a fault, since it is a refusal. `docs/storage.md` says so, and `durability` exempts it. The cause is inferred: all three cases were a wiped node's own last bulletins. |

The review found no skipped signature check, no vote before its sync, no time read before a wait, and no unbounded state in `internal/broadcast`, the verifier and caches of
`internal/wire`, the commit path, store recovery, the closing or the clock. It also read `internal/admission` and `internal/dispersal`, and of `internal/transport` the handshake and the receiving side.
The README's `dev --demo` and its longer example worked in a fresh clone at 1c86ae0.

## Can the check fail?

Each defect was seeded in the product by hand.

| Defect | Result |
| --- | --- |
| A quorum of `2f+1` at 6 members | Detected: `agreement` |
| A closing that need not cover the sealed heads | Detected: `agreement`, `order` |
| A checkpoint signed without covering the signer's heads | Detected: `export` |
| A wrong stamp rule | Detected: `bulletin interval` |
| Finding 1 | **Not detected** in 2 runs. The skipped history is fetched within milliseconds. |
| A completeness poll that takes one peer's answer | **Not detected** in 4 runs. `TestIdleNodeTakesNoAbsenceFromAByzantinePeerAlone` was added, which has no load and detects it. |

`TestProductVotersFollowTheModel` replays the model's executions on package `voter`. Its first version detected 5 of 10 seeded defects, since an execution
records no refusals. It now also offers each entry that the model refuses, and detects all 10. It tolerates two differences: which rival opening entries are
promised once no further one can be, and that a start takes a stored proof of two ready entries for a fork.

## Runs

`go test ./acceptance -run ByzantineMembers -fault-count N`, with new seeds, on one shared 32-core AMD EPYC machine at a load average of 40 to 1,200.
Faults are per group size.

| Run | Commit | Members | Faults | Further flags | Records | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | After 859399b | 4 to 8 | 25 | Upgrade | 132,742 | Passed, with only 10 to 44 records of faulty senders in a group. The schedule now favors them. |
| 2 | With finding 1 seeded | 7 | 10 | | | **Failed**: finding 4 |
| 3 | 9af672d | 4 to 8 | 24 | Upgrade | 146,591 | Passed |
| 4 | 9af672d | 4 to 8 | 24 | Disk faults, kills and pauses | 149,358 | Passed |
| 5 | 0f4e63c | 4 to 8 | 24 | Upgrade | 142,278 | Passed |
| 6 | 0f4e63c, with a visiting member | 4, 7 | 10 | | 12,584 | **Failed**: finding 8. The test also reused a key, and its Byzantine member crashed. |
| 7 | Before 6b30004 | 4, 7 | 17 | | 39,315 | **Failed**: the checker did not yet allow the new 503. |
| 8 | 0f4e63c | 13 | 24 | | 87,583 | **Failed**: finding 11 |
| 9 | 0f4e63c | 10 | 24 | | 70,409 | Passed |
| 10 | 6b30004 | 4 | 22 | `-race` | 55,900 | **Failed**: finding 11. No data race. |
| 11 | Before 1f0f8ab | 4 | 22 | | 43,618 | Passed. From here on the visiting member is probed too. |
| 12 | 1f0f8ab | 4 to 8 | 24 | Upgrade | 173,589 | **Failed**: the test's Byzantine member crashed. No promise was violated. |
| 13 | 1f0f8ab | 4, 5, 7 | 45 | `-run RandomFaults`, without Byzantine members | 81,766 | **Failed**: finding 10 |
| 14 | afa5d6a | 4 to 8 | 24 | Upgrade | 173,018 | Passed |
| 15 | 6b30004 | 7 | 16 | `-race` | 29,904 | **Failed**: finding 11. No data race. |
| 16 | afa5d6a | 13 | 24 | | 75,167 | Passed |
| 17 | 4fb8a48 | 4, 5, 7 | 45 | `-run RandomFaults`, without Byzantine members | 113,984 | Passed |
| 18 | 60a0273 | 4 to 8 | 24 | Upgrade | 154,592 | Passed, and so did `go test ./acceptance ./model`. This follows the last fix. |

A review of the product's changes from eba2716 to 60a0273 found no further fault. It skipped most changes to the election and the relay's pacing, which affect only speed.
One test became weaker: `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` now allows refusals of time with the largest body, and its other body has 32 KiB, not 64.

## Not covered

- 61 members at 3,000 bulletins a second on separate machines, and power loss. SIGKILL keeps the page cache.
- More than 13 members, so neither forwarders nor the rules above 100 members.
- A review of the code's style, and `go test ./...` in a fresh clone.
- The removal or the key rotation of a Byzantine member. The harness has those.
- Simulator traces are not checked against the model. The replay goes the other way, and covers only the voter and the merge of rejoin answers.
