# Review of the broadcast path

The problem: the model and the simulator check the voting rules, but neither runs `internal/node`, the repair path or the
forwarding tree, and neither counts processor time or memory. A model that wrote none of the code read
`internal/{wire,broadcast,fanout,node,daemon}` line by line, then the interval arithmetic of `internal/clock` and the commit,
recovery and repair paths of `internal/store`.

No fork was found in the voting and rejoin rules, no vote that leaves before its sync, and no way to deliver an id twice.
The defects were where a rule meets a cache, a budget or the disk.

## Wrong answers

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 1 | A repair accepted a link that had only an echo certificate. Asked for a damaged link, a faulty peer could supply one that its sender signed and that was never delivered, and the node then served it. | The decoder requires each sender's links in a reply to form one chain that ends with a ready certificate. | `TestMalformedMessageIsRejected` |
| 2 | Dropped batches returned to the queue after the next incarnation's window opened. In between, later bulletins of the same request could overtake them. | They return first. | `TestDroppedBulletinsAreDeliveredOnceAndInOrder` |

The window of defect 2 is microseconds long. Its test fails on the old order only with a sleep inserted there.

## Progress that faulty members could block

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 3 | Every node relayed on request. A faulty sender could have each honest node send one large batch to all, over and over. That exhausted the honest nodes' budgets at their peers, which then paused their connections, votes included. | Only the nodes that honest senders submit to serve others. A large block over budget is dropped, not awaited. | `TestSubmissionWaitsUntilTheNodeIsTheRelay`, `TestLargeBlockOfSideRelayOverBudgetIsDropped`, behavior `flood-relays` |
| 4 | Forwarders pass a block on unverified, and leaves charged them for invalid ones, at about ten times the price that the origin paid. Any member could thus pause an honest connection. | Only the group's relay has blocks forwarded. Useless envelopes have a budget of their own, beyond which they are dropped. | `TestOnlyTheGroupRelayHasBlocksForwarded`, `TestInvalidEnvelopesAreDroppedWithoutDelayingTheirForwarder` |
| 5 | One faulty sender could make any relay resign, with one hidden link and the `HasMore` flag. | A relay resigns only if a reply advances more than `f` senders. With fewer active senders, the timeout replaces it. | `TestOneSenderCannotMakeTheRelayResign` |
| 6 | A liar could make a part of the next link the oldest entry of a full pool. Supplying the link then evicted that part, and the reply delivered nothing of that sender. | A known entry becomes the newest. | `TestSuppliedLinkDoesNotEvictItsOwnSubject` |
| 7 | One reply after 4 s raised the delay before asking another peer to 8 s. | The sample is bounded by twice the mean. | `TestLateReplyDoesNotPostponeLaterFetches` |
| 8 | Voters echoed an opening entry on top of 64 undelivered links. It could never be delivered, and its promise kept the 64 from being certified. | They reject it, so that their own resubmission finishes the chain. | `TestOpeningBeyondTheWindowLeavesTheChainCertifiable` |

Defect 3 at 16 nodes and 200 bulletins/s, one 8 s run each, on a shared 32-core AMD EPYC machine with a load average near 100:

| Five faulty members | p50 | p99 | Bytes sent by the median node, per bulletin |
| --- | --- | --- | --- |
| withhold their votes (for comparison) | 22 ms | 52 ms | 199 |
| `flood-relays`, before | 85 ms | 664 ms | 389,731 |
| `flood-relays`, after | 29 ms | 118 ms | 254 |

Dropping the submissions instead of holding them was rejected: a sender often sees a change of relay before the new relay does.
With holding, one run each showed no cost: the longest stall of `relay-failover.toml` was 273 ms before and 190 ms after, and
the p99 under `censor` was 137 and 144 ms.

## Unbounded or underpriced work

These come from reading. Their cost before the fix was not measured.

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 9 | Every fetch waited for the next sync in a queue, which grew while the disk stalled. | One waiting fetch per peer. | `TestStalledSyncAccumulatesNoFetches` |
| 10 | Echo locks in a rejoin answer could carry payloads: 18 MiB per faulty sender, outside every window. | The decoder rejects them. | `TestMalformedMessageIsRejected` |
| 11 | A reply could repeat certified links above a gap 16,384 times. Each searched the pool and recomputed stamps under the mutex, at no charge, since the signatures were cached. | Links must form a chain, a stamp is computed once, and only a link whose own chain is held starts a search. Bulk messages are charged at least their measured time. | `TestMalformedMessageIsRejected`, for the first part only |
| 12 | A reply that delivered one batch was free, whatever else it held. | The discount is proportional, and never covers decoding. | `TestSupplyIsFreeOnlyInProportionToItsDeliveries` |
| 13 | Each pass of a rejoin looked up every false tip, up to 1,000 per sender and liar. | A pass stops at the first missing chain. | `TestRejoinMergesNoTipBehindAMissingOne` |
| 14 | Replies of up to 2 MiB were charged when encoded, so a peer could queue hundreds before the first charge. | Queued replies beyond the budget are dropped. | `TestQueuedRepliesStopAtTheBudget` |
| 15 | The resend timer and the goroutines of backlogs could outlive `Run`. | `Run` waits for them. | `TestClusterDeliversAndLeavesNoGoroutine`, which checks only that all goroutines end |

The named tests fail without the fixes of defects 1, 2, 5 to 10 and 14, and of the first halves of 3 and 4. The others were not checked in that way.

## The forwarding tree under attack

`TestTreeConvergesDespiteFaultyThird` runs `Tree` against a simulated group. No honest member missed a block. The table gives
the mean number of copies that the relay sent in the last 128 of 300 blocks, and the last block that any honest member got late.
Each figure is the worst of 5, 3 and 1 seeds for the three sizes.

| Faulty third | 61 members | 301 members | 1,000 members |
| --- | --- | --- | --- |
| None | 8 | 17 | 32 |
| Drops or delays as a forwarder | 8, block 10 | 20, block 16 | 32, block 7 |
| Is silent | 9, block 10 | 22, block 16 | 37, block 7 |
| Votes late | 25, none | 113, none | 351, none |
| Drops, and votes late | 36, block 71 | 149, block 144 | 464, block 208 |

The expectation that the relay always sends about `√n` copies was wrong. A late voter looks like an honest leaf with bad
forwarders, so it must be served directly. Returning a member to the tree when it is late on direct copies too would not help:
it would just be punctual there.

## Suspected, and found sound

- A pong with an extreme counter cannot invert an interval, which would count as negative coverage in the intersection. The
  decoder bounds counters to 2^60 and times to 2^62, so no sum overflows.
- The signature cache holds only digests that cover their signatures, and only after a whole job has passed. Payloads never use it.
- A ready certificate may vouch for the certificates that its chain names. The names are hashes, so no cycle can vouch for itself.
- A node may answer a lock request during its start-up wait, because the process id keeps that reply from replacing an answer.

## Full echo locks

A liar could fill a rejoining node's 64 echo locks for a faulty sender, so that a real one was omitted. That cost echo uniqueness, not agreement.
The node then echoed a conflicting batch in two ways: at once, if the liar had reported that batch, or after deliveries had released the liar's locks.

| Option | Verdict |
| --- | --- |
| Abstain for the incarnation after an overflow | The liar does the same with an honest sender's delivered batches, and blocks that sender. |
| Store a sequence up to which the node abstains | A later rejoin would have to take that number from peers, and it carries no signature. |
| Keep the 64 locks with the highest first sequences, and echo nothing while there are 64 | Chosen. |

A lock ends when the head reaches its first sequence, so the kept locks outlast each omitted one. They are ordinary signed locks, so restarts and
later rejoins need no new state. An honest sender has at most 32 undelivered batches, so the lowest of its 64 is certified, and catch-up ends the abstention.
Both cases of `TestFullEchoLocksDoNotHideAForgottenVote` fail without the fix, and `TestFullEchoLocksDoNotBlockAnHonestSender` guards against the first option.
The simulator's liars now fill the locks too, but 40,000 schedules did not find the defect: it needs a liar and a lost disk, so at least 7 members, and a certified, undelivered batch.

## Review of the work on speed and scale

A second model, which wrote none of the code, read every change after `61bd146` to `evidence` and to
`internal/{broadcast,wire,fanout,node,clock,timekeeper,transport,store,api}`. It read no change to the simulator, the harness or `bench`
beyond line lengths. It found no wrong answer and no loss of data.

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 16 | Attached links counted against no limit of a block. Each sender may attach about 1 MB at once, so ten could make an honest relay's block larger than the transport's 8 MiB, which drops it with all its entries. Their certificates could add one quorum of checks for each entry. | A block has 512 KiB of links, certificates included, and one more link. The others wait in order. | `TestLinksBeyondTheLimitWaitForTheNextBlock` |
| 17 | A new link reset the peer's requested term. A connection that was silent delivers its queued messages before it is reported, so a request could be lost until a random repetition. | The loss of the link resets it. | `TestTermRequestCountsIfItPrecedesTheReportOfItsLink` |
| 18 | Any member could sign envelopes of one byte, and was charged 5 µs for a check that is priced at 45 µs. An invalid message in an authentic envelope counted against the forwarder, which verifies nothing. | The envelope's relay pays for the check, and is named in the log. | `TestRelayAndNotForwarderAnswersForAnAuthenticEnvelope` |
| 19 | A false tip made each pass of a rejoin compare a liar's 64 echo locks with the node's 64 again, for each sender. | They are merged once. | `TestEchoLocksOfASummaryAreMergedOnce` |
| 20 | Only a test used `Report.GetSummary`. Twenty new lines exceeded 120 columns. | Removed, and wrapped. | |

Each test fails without its fix. These defects come from reading, and their cost was not measured. A search for repeated logic found none in the change.

| Suspected | Why it is sound |
| --- | --- |
| The cache of single votes | A vote is skipped only if all its fields equal those of a vote on the same block digest, in a certificate that has passed or that the same job checks. A vouched certificate never enters that cache. |
| Attached links | The decoder forbids ready certificates in them, so each ready entry and echo certificate is checked. Payloads are checked every time. |
| Replies through forwarders | The tag covers the member, the digest and the whole vote, under the key of one pair. A forwarder can only drop or repeat one, and the relay ends every route. |
| The postponed write | Votes and replies to fetches wait for the sync and end the delay. A client's answer follows the commit. Pushes and announcements never needed one. |
| Shared rejoin reports | A waiting query keeps only its nonce. The report is built later, and never before the start-up wait has ended. |
| Late refusals | The refusal and the proposal of a batch hold one mutex, and a request that was ever sent is never refused. |
| The common stamp | It applies only to entries that no vote rejects, for which the rule selects from the same votes. |
| Read-ahead | It holds only flushed bytes. A repair appends, and every record is still checked. |
| Dropped time sessions | A new session has a new nonce, so it cannot echo a second bundle of the old round. |

| Run | Result |
| --- | --- |
| 60 s of each of 12 fuzzers, on 2 cores, before the fixes, which change no parser | No failing input. `FuzzDecodeBundle` once ended with the fuzzer's own `context deadline exceeded`, and passed when repeated. |
| `TestSchedules`, 43,000 new seeds from 7,100,000 and 7,200,000 | Passed |
| The README's two commands in a fresh clone | Passed |
| `relay-failover.toml` and `byzantine-mixed.toml`, `--nodes 16 --rate 200 --seed 9071` | Passed |
| `byzantine-censor.toml` with those flags, 27 runs of 10 to 30 s | 4 exceeded `max_p99`, and 3 of those had 429s. |

Those runs had 4 cores at the lowest priority, on a machine with a load average of 120 to 1,450. During the last 14 of the 27, a separate process timed
syncs on the same disk. Three of them failed, each while syncs took 0.6 to 1.7 s. The first failure had no such measurement.

## The findings that those reviews left open

These come from reading. Their cost before the fix is computed from the budgets' prices, and was not measured in a cluster.

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 21 | Each peer had a twelfth of a core for short messages, so the faulty ones had 1.7 cores at 61 members and 28 at 1,000. | All share half a core, by max-min fairness. | `TestControlFloodStaysWithinCommonLimitAndPausesNoHonestPeer` |
| 22 | A peer waited for its budget with its message in memory. Three indebted peers with 8 MiB each held the transport's whole shared buffer, and so stopped every peer's large messages: at 1,000 members, every block above 64 KiB. The fix of 21 would have lengthened those waits. | A peer waits for the budget of short messages before its message is read. A bulk message in the shared buffer is dropped instead of waiting. | `TestPausedPeersHoldNoSharedBuffer`, `TestMessageInSharedBufferDoesNotWaitForABudget` |
| 23 | At 2 ns a byte, half a core still reads 250 MB/s of submissions that the node never relays, or of invalid messages. | Those share 2 MB/s. | `TestUnsolicitedBytesShareOneRate` |
| 24 | Decoding a link is charged about 0.7 µs. If a vote rejected its subject, the stamp sorted all votes again. | A certificate keeps its votes in order of each bound. | `TestStampOfRejectedEntryCopiesNoVotes` |
| 25 | A vote that added no lock waited for a stalled sync without counting toward the 32 MiB that pause the input. | It counts as 512 bytes. | `TestVotesThatWaitForASyncCountAsUnsynced` |
| 26 | A liar's rejoin answer could hold 4,096 unsigned tips for each sender, and so 8 MiB at 61 members. | The decoder allows 16. The simulator requires at most 2 of honest nodes. | `TestMalformedMessageIsRejected` |
| 27 | An envelope's invalid signature counted in `peer_invalid_messages_total` of its forwarder, which may have had it from a faulty relay. | It counts against neither, and the debug log names both. | `TestInvalidEnvelopesAreDroppedWithoutDelayingTheirForwarder` |

| Option for defect 21 | Verdict |
| --- | --- |
| One token bucket for all peers | The faulty peers keep it empty. |
| A price that grows with the number of waiting peers, as for bulk messages | It is fixed when a message is charged, so peers that start together pay the low price. |
| Max-min fair repayment alone | A flood leaves each peer 75 µs for each block at the highest block rate. A forwarder with 60 leaves needs 630 µs. |
| The same, with refunds for the entries that a relay puts in a block and the replies that it asks for | Chosen. A refund only cancels debt, so it cannot be saved up. |
| Refund only the replies that turn out to be new | Faulty leaves vote directly first, and their honest forwarder pays. |

Defect 24, in three alternating runs on a shared 32-core AMD EPYC machine:

| Benchmark | 61 members, before | after | 1,000 members, before | after |
| --- | --- | --- | --- | --- |
| `StampOfRejectedEntry` | 0.79 to 1.07 µs | 0.19 to 0.28 µs | 43 to 52 µs | 2.7 to 4.3 µs |
| `StampsOfCertificate`, which pays for the slower sort | 36 to 38 µs | 38 to 40 µs | 103 to 117 µs | 154 to 193 µs |

The p99 without and with fixes 21 to 27, in alternating runs of 10 s at 61 nodes and 3,000 bulletins/s. That machine had a load average of 44 to 102,
so the runs can show only a large difference.

| Scenario | Without | With |
| --- | --- | --- |
| `steady.toml` | 592 (failed `max_backlog_growth`), 561 and 149 ms | 141, 351 (failed `max_backlog_growth`) and 147 ms |
| `byzantine-mixed.toml` | 1,476 (failed `max_p99`), 287 and 264 ms | infinite (1,247 failed requests), 227 and 283 ms |

In the run with failed requests the honest nodes got 9.5 cores, and in the passing ones 11.0 to 12.8. Confined to 8 cores, both builds fail, with 22,814 and 25,460
failed requests. A build that logged the new budgets' effects ran on 8 and on 14 cores, and failed too. It paused only faulty peers, dropped no message that the
old one would have kept, and no peer reached a quarter of its burst of short messages.

## Pooled certificates and false lag

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 28 | Windows counted payloads and not certificates, so one faulty sender's pool could hold 29 MiB of them at 61 members and 88 MiB at 1,000. In the test, five senders of 61 made a node hold 94 MiB. | All pools share a cache of 32 MiB. | `TestPooledCertificatesShareOneLimit` |
| 29 | One hidden link with `HasMore` made a node report for a second that it was neither live nor ready, and suspended its pushes. | The flag starts a poll, and `f+1` peers must stay ahead. | `TestOnePeerCannotMakeANodeReportThatItIsBehind` |
| 30 | A run passed if its `fail_sync` or `fill_disk` never made an operation fail. | Each such event must fire at each target. | `TestDiskFaultThatNeverFiresFailsTheRun` |

Each test fails without its fix. The rejected options below were judged by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| 28: evict from the sender that holds the most alone | Two faulty senders share theirs. With proportional shares, 333 senders with one certificate each look like an honest one. |
| 28: one queue in order of arrival | Any member could evict the relay's certificates before their ready entries arrive. |
| 28: one queue each for the relay, the standby and all others | Chosen. Evicting an honest link takes 16 MiB of new certificates between its arrival and its use. A reply's chain is used in the same step. |
| Ready locks: reject ready entries above a common limit | Safe, but no timeout ends a lock, so faulty senders fill the limit for good. An honest sender that reopens needs its whole chain locked, and would stay blocked. A rejoin may omit no lock either. |
| 29: require links of `f+1` senders | It misses a lag on few senders, and `f` hidden links with one early honest link satisfy it. |
| 29: wait for the announcements of `f+1` peers | They take 0.4 to 5 s at 61 members, and 100 s at 1,000. |
| 29: poll all peers for the sum of their heights | Chosen. A request and a reply have 10 bytes each, and a node sends at most 133 requests a second. A real lag is reported 250 ms later than before. |

`BenchmarkDeliveryRound` took 124 to 152 µs before fix 28 and 126 to 153 µs after it, in six alternating runs on a shared 32-core AMD EPYC machine.
A first version took 109 to 148 µs against 99 to 108: each delivery freed the block's ready certificate, and the next entry inserted it again.

## Review of the standby, the third level, slow links and forwarded time rounds

A third model, which wrote none of the code, read the product changes from `1002d6a` to `27dee52`, but not the harness or `bench`.
It found no wrong answer, no loss of data, no skipped signature check and no vote before its sync.

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 31 | The first retry never waited, since it should only turn to the standby. If the standby of a large group was down, a late relay made every sender relay for itself at once. | It then waits like any other turn to the sender's own relay. | `TestNoSenderRelaysForItselfBecauseTheStandbyIsUnreachable` |
| 32 | In a large group only a certificate of the standby could replace a slow relay. With a silent standby the relay stayed. | After eight more slow certificates a sender requests the next term. | `TestSlowRelayIsReplacedAlthoughTheStandbyIsSilent` |
| 33 | A request counts for every lower term. One omitted sender's request for the standby's term let the faulty members start up to `n-2` terms, pick their relays, and so raise all timeouts sixteenfold. | It is a separate preference, and `f+1` equal ones cause the request. | `TestSenderOnTheStandbyDoesNotLetFaultyMembersChangeTheTerm` |
| 34 | A certificate leaves before its votes are verified, and an invalid one counted against the 2 MB/s of defect 23. Faulty voters could thus have an honest standby or former relay paused at every peer. At 1,000 members 32 certificates were enough. | Only the bulk budget pays for them. | `TestCertificatesWithInvalidVotesDoNotPauseTheirRelay` |
| 35 | Routes could repeat a leaf. One request of a faulty relay or standby to a distributor caused about `4n` copies, all to one member. | The decoder rejects a repeated leaf. | `TestMalformedForwardIsRejected` |
| 36 | The shared limit of the pools evicted by an entry's first receipt, so a chain that was supplied again went first. | It uses the last receipt. | `TestSharedLimitKeepsEntriesThatWereReceivedAgain` |

Each test fails without its fix, except that this was not run for defect 35.

The first fix of defect 31 was wrong. A batch became too old for a stamp during the wait, its sender opened again, returned to the
group's relay and waited again, without end. Two of 100,000 schedules with the rules of large groups found this. A sender that has just
relayed for itself now does not wait, which `TestSenderWaitsOnlyOnceBeforeItRelaysForItself` checks.

Those schedules use `go test -overlay` with three changes: `MaxSmallGroupSize` is 3, the modulus in `getSelfRelayDelay` is one higher, and
`newPingTargets` takes at most all peers. 12,000 of them found none of the six defects, since they check only safety and convergence.

| Run | Result |
| --- | --- |
| `TestSchedules` with the rules of large groups, 200,000 seeds from 8,300,000 and 100,000 from 8,700,000 | Passed. The slowest converged in 37 s. |
| `TestSchedules` unchanged, 100,000 seeds from 8,600,000 | Passed. The slowest converged in 7 s. |
| `TestLargeGroup` with 301 members and 100 faulty, seeds 8101 and 8102; 2,000 schedules of `internal/clock` | Passed |
| `go test -race` on `node`, `timekeeper`, `transport` and `client` | Passed |
| 30 s of each of 9 fuzzers | No failing input. `FuzzDecode` and `FuzzRecordJSON` failed at the deadline without one, and their messages were not kept. Each then passed 1,500,000 executions. |
| `byzantine-mixed.toml --nodes 151 --rate 1000`, alternating runs of 10 s | p99 of 1,652, 1,045 and 836 ms before fixes 31 to 35, and 886, 701 and 832 ms after. An earlier 15 s run with them had 1,323 ms. |

The three runs above 1 s failed `max_p99`, and no other rule. The shared 32-core AMD EPYC machine had a load average of 50 to 105, so they show no gain.

| Suspected | Why it is sound |
| --- | --- |
| Overflow of terms | A node adopts only a term that an honest member's request or preference reaches, and those grow by less than `2n` at a time. |
| Echo locks without payloads | The log keeps both forms of a batch apart. A ready lock takes its payload from the pool, never from the echo lock. |
| Two time sessions of one opener | Only the newest accepts a path, so the older one's root precedes the newer nonce. They never share a round id. |
| The key of a forwarded copy | Paths hold only hashes of nonces, and the payload's signatures are verified anyway. |
| Parallel decoding in the client | The buffer is discarded after all decoders end, and the position advances only when a line is returned. |

## Review of offloaded locks, the lag poll and the last relay changes

A fourth model, which wrote none of the code, read the product changes from `27dee52` to `07b7331`, but not the harness, the simulator or `bench`.
It compared the refactorings as token sequences, without comments and line breaks. It found no wrong answer, no lost lock, no stripped
link in a message or the archive, no skipped signature check and no vote before its sync.

| # | Defect | Fix | Test |
| --- | --- | --- | --- |
| 37 | A chain with 65 certificates of `32,786 + 211n` bytes exceeded the 8 MiB of a message from 390 members on, or 149 with the largest window. That was known for lock replies. It also dropped the catch-up reply for such a chain once it was delivered, so a node that missed it could never deliver it. | The limit is derived from the roster. | `TestLargestChainOfALargeGroupFitsInOneMessage` |
| 38 | At 1,000 members that chain evicted its own first certificates from the cache of 16 MiB. The earlier test's votes had no rejection bitmaps. | The cache is sized from the same bound. | `TestChainOfTheLargestCertificatesFitsTheSizeBoundAndIsDelivered` |
| 39 | Memory counted a shared certificate once, but an offload file repeated it for each link. By calculation, one commit could write over 2 GB at 1,000 members while all votes waited. | A file holds each certificate once. | `TestOffloadFileHoldsASharedCertificateOnce` |
| 40 | Only the growth of the log and the index caused the checkpoint that deletes offload files. A link that is released and locked again adds only its digest to the log, and its payload to a new file. | 64 MiB of new files cause a checkpoint. | `TestRepeatedOffloadsOfOneLinkRequestASnapshot` |
| 41 | A rejoin asked one random reporter of a tip at each attempt. `f` silent liars that repeated one honest peer's tip delayed it by about `f` answer windows. | Retries double up to `k/(k-f)` of the `k` reporters, or all if `k ≤ f`. | `TestRejoinWidensItsRetriesIfMostReportersOfATipCanBeFaulty` |
| 42 | A data directory of another version, roster or member caused exit code 1, so systemd restarted the node every second. | It causes 2. A directory that another process has locked still causes 1. | `TestScripts/data_directory` |
| 43 | A sync or a verification that spanned a pause of the process entered the expected latency in full. Traced runs of `stalled-subscriber.toml` found it: after 61 s of pause, a node fetched nothing for 31 to 36 s. | Both samples are capped at `block_lifetime`. | `TestPauseDuringAMeasurementDoesNotPostponeCatchUp` |

Each test fails without its fix. The rejected options were judged by reasoning, and not built.

| Option for defect 37 | Verdict |
| --- | --- |
| Count certificates in the window | A new voting rule, and a faulty relay could fill an honest sender's window with large certificates. |
| Send a chain in parts | Uncertified parts would have to survive the pool's evictions, in four kinds of exchange. |
| Derive the limit from the roster | Chosen. From 390 members on, the shared receive buffers can take 64 MiB and not 32. With fix 38, `TestAbandonedLocksShareOneMemoryLimit` retains 216 MiB at 1,000 members, and not 209. Groups below 149 members are unchanged. |

`go test -race` passed on `store`, `transport` and `node`, without the node test of 101 members. Under the race detector, at the lowest priority
on 8 shared cores, that group had not started after 5 minutes and 11 GB, and the run was ended. The test passes without the detector.

## Known and not fixed

[K321](bug-K321-further-budgets.md) has the present state of each item.

These cost time or memory, and are [K25](bug-K25-common-budgets.md). That file names the ones with a test. Four items on ranks and the standby ended with [the draw](relay-draw.md),
and the partial offload file with [K23](bug-K23-partial-offload-file.md). The README lists the other open bugs.

- Under a flood of short messages at 1,000 members, an honest peer is repaid 1.5 ms a second. Faulty senders' echo locks can raise the price of a rejoin answer to about 40 ms,
  so a node that needs more than about three queries is paused for tens of seconds, and its answers can miss their window. This is computed from the prices.
- A faulty peer can answer the first bandwidth probe and ignore the next. With the following two silent as well, a relay holds its blocks for over 1 s. A sender holds its
  batches for 0.4 s after four silent peers. This is from reading.
- A lock reply, a catch-up reply and a resubmission carry a whole chain in one message, of up to 16 MiB at 1,000 members. A resubmission goes to every peer.
  A message above 8 MiB is queued only for a peer whose queue is empty, and otherwise waits for a repetition. No group of that size has run with such a chain.
- Faulty members can use up the common rate of large blocks and pushes. With 8 MiB from each of 20, a peer that is no relay gets
  one message above 256 KiB through every 42 s. This is computed from the rate.
- A large message that claims to be a reply is outside that rate. One over budget is dropped and dilutes no share, so each faulty peer can use a fifth of a core with them. This is from reading.
- Faulty members can make a node report that it is not live, if they withhold their confirmations, show a link to one honest peer, and delay the node's fetches
  of it by over 1.25 s with false claims. The node then does lag. This is from reading. The fixes of [F45](bug-F45-no-node-is-live.md) and [F119](bug-F119-not-live-between-sites.md) finish such a link sooner, and do not change the fetches.
- Faulty peers that leave seven fetches in a row unanswered reduce a node's next reply to 32 KiB. Five honest replies restore the size. This is from reading.
- Each faulty peer may spend one message ahead of the common limits, and repays that at its fair share.
  The dearest message is a submission with 128 certificates or 16 MiB of them,
  priced at 0.12 s and 3 s.
- The 2 MB/s of defect 23 do not cover the valid or dropped bulk messages of peers other than the relay, which cost 2 ns a byte and are still read beyond their budgets.
  Time messages ([F87](bug-F87-time-and-heartbeat-floods.md)) and useless envelopes ([F44](bug-F44-forwarders-pause-each-other.md)) now count against the limit on short messages.
- In a group of 1,000, the rates of 333 faulty senders together allow enough attached certificates to fill the 512 KiB of every block. With the one further
  link that is at most 7,300 signatures, priced at 110 ms for each voter. A lower rate would also delay the links that honest senders attach after a change of relay.
- The group's relay has no budget of bytes: F44 limits only the number of its messages that a member forwards. Until it is replaced, each byte that a faulty one sends to a forwarder can cost that forwarder `2⌈√n⌉` bytes: 16 at 61
  members and 64 at 1,000. The send queues bound the memory. A fixed rate would also cap an honest relay's bulk throughput.
- A liar that claims heads that it never supplies keeps its answer in a rejoining node's memory until the next query. That is at most 12 KB for each sender,
  nearly all signed echo locks: 0.7 MiB at 61 members, and 12 MB at 1,000.
