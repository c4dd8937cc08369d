# Independent check

A model that wrote none of the product listed the promises of the requirements and `docs/`, and wrote
`acceptance/` from them before it read any source. It then followed the docs as developer, operator and auditor.
The same model made the fixes below, so nobody else has reviewed them.
A later check [with Byzantine members](byzantine-check.md) has its own page.

## Promises and their tests

| Promise | Test in `acceptance/` |
| --- | --- |
| 1. One record for a sender and sequence, which survives restarts | `RandomFaults`: every copy from publish, get, stream and list is compared. A record that was confirmed before a process started never gets 404 there. |
| 2. Totality, in per-sender order | `RandomFaults`: each node's subscriber sees no gap or repeat, and reaches every observed record after `f` senders are killed and the load stops. `AcrossBrokenLinks`: no relay reaches all nodes. |
| 3. True time or refusal | `RandomFaults`, `TimeIsCorrectOrRefused` (`f` liars, `f+1` bad sources, all jump), `ArchiveFromTheFuture`. True time is in 2061, in NTP era 1. |
| 4. One round's intervals overlap | `RandomFaults`. `checkFreshTime` recomputes each round from its readings. |
| 5. Refusal within `max_round_age`, `live` false, reads from disk | `RefusalStarts` at 4, 5 and 7 nodes, `LoneRestartedNode` |
| 4xx and 503 mean not accepted; a bulletin's interval contains its acceptance | `RandomFaults`: each delivered body needs an accepted request that its interval overlaps. |
| Limits of body, id, topic, headers, refs and batch; time format | `PublishKeepsContent`, `MaximalBatches` (10,000 items; exactly 16 MiB) |
| Invalid input and tokens are refused, with no gap | `InvalidRequests` |
| Idempotent ids: concurrent, in batches, across kill, wipe and restore | `IDMakesPublishIdempotent`, `ReplacedDisk`, `UnknownOutcome`, `RandomFaults` |
| Cursors, `after`, `from`, filters, progress lines, server-sent events; 410 only after a replaced disk | `StreamStarts`, `CursorOfStreamWithAfter`, `ServerSentEvents`, `RandomFaults` |
| Search filters, closed time ranges, pages | `QueryFiltersAndPages` |
| Fresh time; a round stays for a minute | `checkFreshTime`, `RoundStaysAvailable` |
| `storage_unavailable`, then recovery | `UnwritableDisk` |
| `verify` exits 0, 1 or 2; every field of a proof, and random bytes and lengths of an export | `VerifyRejectsEveryAlteration` |
| Layout of `init`, `dev`, client commands, flags over settings, SIGTERM, one process a directory | `DevStarts`, `FlagsOverrideSettings`, `EveryGroupSize` |

The fourth check, below, extended the suite. Not covered by it, but by the harness: Byzantine members, lost unsynced writes,
counter drift and leap seconds. SIGKILL keeps the page cache, so this suite cannot show that a sync happens.

## Runs

On a shared 32-core AMD EPYC machine, at a load average of 40 to 160. The suite takes 120 s on 2 cores.
Each row is `go test ./acceptance -run RandomFaults -fault-count N`, with a new seed for each of 4, 5 and 7 nodes.

| Run | Faults | Records | Result |
| --- | --- | --- | --- |
| 1 | 105 | 79,413 | Passed |
| 2 | 105 | 87,080 | Finding 2, once, at 7 nodes |
| 3 | 135 | 85,249 | Passed. From here on: after the fixes, with one-way partitions and a second crash during the rejoin. |
| 4 | 135 | 84,229 | Passed |
| 5 | 135 | 85,494 | Passed at c179e95, with the final kill of `f` senders |

Two more runs gave no verdict: one hit an aliased slice in the fault injector, and one a source tree that did not compile.
No run violated one of the five promises. The suite failed, as it must, on each of five seeded defects: maximum overlap, a round that never
expires, a node's own reading as the round, a stream that skips a record, and 503 for a bulletin that had left the node.

By hand: the roster ceremony among four directories; a full tmpfs with a restart while full; `ignore_archived_time`; the default 504
after 10 s; SIGTERM with a stalled subscriber; extreme poll, drift and round-age settings; the `.deb`'s install, upgrade and purge in a
chroot; exports, cutoffs and the second verifier. `time_source = "system"` ran with the host's real `maxerror` of 16 s (no readings),
and with `strace` replacing it by 1 ms (correct readings). The unit passed `systemd-analyze verify`, but never ran under systemd.

## Findings that are fixed

| | Finding | Cause and fix | Regression test |
| --- | --- | --- | --- |
| 1 | A subscriber that resumed with `after=`, and later with a cursor alone, got records twice. That is the natural sequence after a 410. | The docs told clients to repeat `after`, but the API promises that a cursor resumes by itself. A cursor now lists the items of `after` that it has not passed, and drops them within a second of passing them. | `CursorOfStreamWithAfter`, `TestCursorIncludesAfter` |
| 2 | A lone reader got 429, "128 requests are in progress". | By reading the code: after a pause, the free slot and the 1 s timer are both ready, and `select` picks at random. A free slot is now taken first. | `TestFreeSlotIsAcquired` |
| 3 | With a full disk, status said "reaches 4 of 4 members and needs 3", and named the wrong relay. | Both came from the discarded engine. They now outlive it. | `UnwritableDisk` |
| 4 | A sequence above 2^53 got 400, where the API has only 200 and 404. | It saturates. | `InvalidRequests` |
| 5 | `ignore_archived_time` disabled a safety check without a trace. | Each start logs a warning with the stamp to wait for. | `ArchiveFromTheFuture` |
| 6 | `time --readings` printed a reading without a sample as 1970. | It prints `-`. The API keeps the signed zeros, and its page says so. | `TestReadingWithoutSample` |
| 7 | A full disk logged the same error every second. | The store logged what the node already logs once. | None |
| 8 | Docs: a full disk "serves reads", a truncated file exits 1, and `from=now` said nothing of catching up. | Each now states the behavior below. | None |

## Findings that remain

- A cursor also gets 410 after disk damage beyond local repair. This deviation from the API's specification is accepted.
- After a failed write, searches, open-ended exports and would-be 404s get 503 `catching_up`, although the node had caught up since
  its start. A recovery can find a log frame lost, so staying "caught up" could give a false 404.
- `from=now` at a node that is catching up streams old bulletins, with `live` false.
- A truncated proof is not JSON, so `verify` exits 2. A truncated export exits 1.
- Rounds are kept in memory, so a restart ends their minute.
- A malformed cursor gets 400, not 410. `from=start` together with `after` gets 400.
- A client that writes all of a 10 MB request with a bad token before it reads gets a broken pipe, not the 401. The node does not read unauthenticated bodies.
- In runs with outages of a few seconds, some publishes got 429 at a low rate. The probable cause is that queueing delay during the outage counts as overload.
- The disk forecast averages over about a minute, so one catch-up can raise `disk_low` briefly.

## Second check, after the work on speed and scale

Another model, which also wrote none of the product, repeated the check from the requirements and `docs/`.
No human has reviewed it. No run violated one of the five promises or the API's specification.

The README's commands ran as written in a fresh clone, and so did the shell examples of `docs/api.md` and
`docs/cli.md`. At 9af9b7b, `go test ./...` passed there in 101 s on 6 cores.

### One machine

`go test ./acceptance -run RandomFaults -fault-count 45`, with a new seed for each of 4, 5 and 7 nodes.

| Run | Commit | Faults | Records | Result |
| --- | --- | --- | --- | --- |
| 6 | 47da142 | 135 | 78,089 | Passed |
| 7 | 5522fbd | 135 | 106,752 | Passed |
| 8 | 68effd9 | 135 | 77,024 | Passed |

### Separate machines

25 members, so that blocks use the forwarding tree, each ran `quorate node` on a virtual machine with 2 cores.
A further machine, which got no fault, held the NTP servers, the clients and their history. That program was a
temporary extension of `acceptance/`, with no code of the product or its harness. It added these checks to those
of `RandomFaults`:

| Promise | Check |
| --- | --- |
| 1 | Every 20 ms, a node is asked for the last record that it acknowledged or streamed. Unless its disk is wiped in that run, only 200 or a broken connection passes, also after a power loss inside a partition, where it cannot catch up. |
| 3, 4 | A served round is at most `max_round_age` old. A fresh round overlaps its request, and is recomputed from its readings. |
| 5 | In two-way partitions of known start and end, a side without a quorum acknowledges and streams nothing new and serves no fresh time. It serves no time after `max_round_age`, and no `live` line 0.2 s later. |
| Ids | A delivered id is sent again throughout: the same content gets the first record, and other content 409, unless the request is refused or times out. |
| Evidence | Proofs that were fetched during the faults, and two nodes' full exports, pass `quorate verify`. |

In a rehearsal with 7 nodes, the checker failed, as it must, on an undeclared wipe and on a falsely declared partition.

Each run had a new random schedule. A power loss drops unsynced writes. Partitions were two-way, one-way, or between
two subsets only. Four sources lied at random moments, by up to 2 s. In A, B and D, one power loss of all nodes
hit slowed disks, one happened in a partition without a quorum, and one was followed by a wipe of four disks.

| Run | Commit | Network | Partitions | Pauses | Power losses: of 4 or 8 nodes, of all | Records | Time answers | Proofs | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 5522fbd | Unrestricted | 14 | 2 | 2, 5 | 225,502 | 230,418 | 1,272 | Passed |
| B | 5522fbd | 20 to 30 ms round trip, 0.5% loss | 8 | 8 | 5, 4 | 70,575 | 191,391 | 1,024 | Passed |
| C | fc1743b | 40 Mbit/s a node | 0 | 1 | 4, 2 | 5,105 | 115,397 | 524 | Passed |
| D | 68effd9 | Unrestricted | 3 | 1 | 2, 3 | 108,702 | 111,409 | 600 | Passed |

A and B had no 429, so C overloaded the links with 300 publishers and larger bodies. It had 187,838 answers of 429,
and no bulletin was delivered whose requests were all refused. In the five timed partitions of a minority, the majority
kept delivering, four times with exactly a quorum.

Not covered: Byzantine members, damaged disks (so not the wait that 68effd9 adds), and the paths of groups above
100 members. The true time of a request is known only within its round trip, so a smaller error of an interval passes.

### Findings

| | Finding | State |
| --- | --- | --- |
| 9 | The README said that groups above 61 members run only in simulation, and that every start waits two seconds. | Fixed |
| 10 | The README's example left `cluster/`, with private keys and tokens, where `git add` would take it. | Fixed: it is ignored. |
| 11 | Twice during an outage, a node whose own source was behind refused time with "the time sources report a time before a stamp in the archive", which suggests `ignore_archived_time`. Its own reading is enough to select that reason. Only the text misleads: one bad source needs no override. | Fixed: the reason needs `n-f` readings behind the archive. `TestFewSourcesBehindArchiveDoNotSuggestOverride` |

## Third check, with groups above 100 members

A third model, which had written none of the product, repeated the check. It also wrote the fixes of finding 12, which
nobody has reviewed. No run violated one of the five promises. The specified rule for `live` and `/readyz` was violated
(findings 12 and 13). At 214bcc4 the README's two commands passed in a fresh clone, the tests in 84 s on 8 cores.

The checker was again a temporary extension of `acceptance/`, with the checks of the second one, but exports of only three senders. It added:

| Promise | Check |
| --- | --- |
| A stale feed never looks current | After `/readyz` is 200 or `live` is true, the node must have a record that was confirmed `max_round_age` plus 1 s earlier. |
| Search by sender and topic | During the faults, pages of random size have every match that the node had streamed, in order, and nothing else. |
| `subscribe --cursor-file`, and the Go client in it | The command moves to a random node every few seconds. SIGTERM and SIGINT cause no gap or repeat, also with a topic filter, and SIGKILL no gap. |
| Slow links, time through forwarders | All checks continue while each machine has 16 Mbit/s (E) or 40 Mbit/s (F), for about 20 s. Every node stayed ready in samples 2 s apart. |

In a rehearsal with 7 nodes it failed, as it must, on an undeclared wipe and on a falsely declared partition.
Rehearsals without those passed, with 7 and with 101 nodes.

### One machine

`go test ./acceptance -run RandomFaults -fault-count 45`, with new seeds except in run 11.

| Run | Commit | Records | Result |
| --- | --- | --- | --- |
| 9 | 214bcc4 | 76,089 | Passed |
| 10 | 214bcc4 | 40,705 | **Failed** at 7 nodes: a node never became ready. Six paused nodes had died when the shell that started the test in the background exited. A paused `sleep` gets SIGHUP there too, and a running one does not. |
| 11 | 214bcc4 | 48,549 | Passed: the 7 nodes and seed of run 10, in the foreground |
| 12 | 214bcc4 | 66,976 | Passed |
| 13 | 3f03e55 | 92,792 | Passed |

### Separate machines

Up to 26 virtual machines with 2 cores ran one member each in E, and three or four in F and G. Another held the clients and sources.
E and F had a written schedule and then a random one, and G a written one. The disks of 4 or 16 members were wiped, and in E and F
also restored from a backup. As many other sources lied at random moments. E and F also had a killed relay, a power loss
on slowed disks, and one inside a partition without a quorum. The random part of F had 5 ms of delay and 0.2% loss.

| Run | Commit | Members | Partitions | Pauses | Power losses: of 4 machines, of all | Records | Time answers | Proofs | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| E | 214bcc4 | 25 | 9 | 2 | 3, 9 | 141,029 | 117,469 | 1,118 | Passed |
| F | 214bcc4 | 101 | 6 | 3 | 3, 6 | 159,574 | 275,299 | 1,687 | Finding 12 at six nodes, after one partition |
| G | 3f03e55 | 101 | 4 | 0 | 0, 1 | 68,243 | 105,377 | 604 | Finding 13 at one node, in 2 of 86,555 probes |

Not covered: Byzantine members, damaged disks, and more than 101 members. The cost of the new poll at 1,000 members is not measured.

### Findings

| | Finding | State |
| --- | --- | --- |
| 12 | At 25b9450, after a partition or a pause, a node was ready while it lacked bulletins that were 5 s old, in 12 of 12 cases with 4 nodes. That lasted 0.2 to 0.5 s, and 2 s with relapses when 20 MB had to pass a link of 2 MB/s. The quorum and trusted time return before the first fetch does. | Fixed, 0 of 12: the node first reaches the link counts of a quorum. Above 100 members the first fix took any 16 answers, which the peers that shared the outage can give (run F). It now needs 60% of a fixed sample. `NotReadyAfterPartition`, `internal/sim/resume_test.go` |
| 13 | 14 s after a partition had healed, one node looked current for at least 0.4 s while it lacked a record that was 11 s old, so newer than the partition. | Fixed: the lag of a live node [has a bound](live.md). `TestCurrentNodeLagsByLessThanMaxLag`, `RandomFaults`. It did not recur in the fourth check. |
| 14 | A node whose downlink carried less than the load had no trusted time for most of its catch-up, over 20 s after the load ended. The test's proxy adds buffers, which may exaggerate this. | Remains. [Duplicate fetches](catch-up.md) were one cause and are fixed, but the fourth check still reproduces it. The node refuses, and gives no wrong answer. |
| 15 | SIGKILL of `quorate subscribe` once left a partial last line in a pipe. No record was skipped. | Fixed for lines of up to 4 KiB in a pipe: `TestEveryAtomicWriteToAPipeEndsALine`. `docs/cli.md` says that a longer line, or a write to a file, can still be cut. `RandomFaults` allows that after SIGKILL, so it does not check the fix. |

`byzantine-mixed.toml --nodes 151 --rate 1000` failed one expectation in each of five runs on the shared machine, where its p99 exceeded
the limit of 1 s. Every bulletin got 201. In alternating runs the p99 was 3.3 and 1.1 s at 25b9450, and 2.6 and 1.4 s with the fixes.
The fifth run, with the fixes and beside `go test ./...`, had 3.7 s.

## Fourth check, of the final code

A fourth model, which wrote none of the product and none of the fixes, listed the promises again. No human has reviewed
its work. The full run at 7a4f988, after the last fix, violated no promise. Finding 14 remains.

### Promises

The checks of the two temporary extensions are now part of `RandomFaults`, with these additions. A violation's message
starts with its rule.

| Promise | Rule | Gap that is now closed |
| --- | --- | --- |
| 1. One record, with the content that was sent | `agreement`, `integrity` | A publish's answer was not compared with its `id` and `topic`. |
| 1. A served record is on disk | `durability` | A disk that was ever wiped was exempt for the whole run. Now only earlier records are. |
| 2. Totality, order, cursors, no false 404 after a start | `order`, `cursor`, `catch-up` | No damaged or unwritable disk under load, and no catch-up over a slow link. |
| 3, 4. True time, a recent round that follows from its readings and stays available | `time`, `bulletin interval`, `round age`, `round rule`, `round overlap`, `round retention` | |
| 5. No new record, time, `live` or readiness without a quorum | `isolation` | No timed partitions on one machine. |
| A stale feed never looks current | `staleness`, `lag bound` | Only one record was probed. One probe in eight now compares every sender. The new documented bound, 2.5 s or 4.04 s at 101 members, is checked beside the earlier one. |
| A refusal was not accepted; ids are idempotent | `refusal`, `idempotence` | |
| Search is complete | `search` | No filter by `id` or time during faults. |
| Proofs and exports verify | `proof` | No synchronization log after faults. |
| `subscribe --cursor-file` has no gap or repeat | `subscribe` | |
| Status accuses no honest member | `verdict` | It was read only at the end. |
| No node crashes | | A later kill could hide a panic. The logs are now searched. |

The checker failed, as it must, on an undeclared wipe, on a falsely declared partition, and on a build whose rounds and
lag poll never expire. The suite took 159 s on 2 cores that other jobs shared, and `RandomFaults` passed five more times there.

### One machine

`go test ./acceptance -run RandomFaults` with `-nodes`, `-fault-count` and `-fault-kinds`, at a load average of 30 to 160.
Seeds were new, except in runs 22 and 23. A probe is one answer of `live` or ready that was checked for staleness.

| Run | Commit | Members | Faults | Records | Probes | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 14 | 26956f4 | 4, 5, 7 | 75 | 27,230 | 26,943 | Passed |
| 15 | 26956f4 | 25 | 10 | 13,189 | 32,675 | Passed |
| 16 | 26956f4 | 101 | 4 | 6,419 | 19,930 | Passed |
| 17 | 26956f4 | 4, 5, 7 | 75 disk faults and kills | 72,361 | 46,605 | Passed |
| 18 | 26956f4 | 4, 5, 7 | 36 slow links | 30,701 | 31,957 | Passed |
| 19 | a43a776 | 4, 5, 7 | 135 | 52,963 | 49,484 | Passed. From here on with `lag bound`. |
| 20 | a43a776 | 101 | 1 slow catch-up | 38,971 | 58,514 | **Failed**: the checker's proxies used up its file descriptors, so a node never became ready. They now bound their connections. |
| 21 | 7c68122 | 101 | 2 slow catch-ups | | | **No verdict** within the 200 s that a run could hold the machine |
| 22 | 7c68122 | 101 | The first of run 21 | 11,313 | 31,305 | Passed |
| 23 | 4f76462 | 101 | Both of run 21 | 37,347 | 97,201 | No violation, but stopped at 200 s during the cleanup. The schedule takes 115 s, and the checker's subscribers were slow. |
| 24 | ef5c305 | 4, with `-race` | 16 | 16,682 | 13,973 | Passed |
| 25 | ef5c305 | 4, 5, 7 | 135 | 68,548 | 56,759 | Passed |
| 26 | f3306d8 | 101 | Damage to 33 disks | 7,896 | 21,205 | Passed |
| 27 | f3306d8 | 25 | 10 | 10,183 | 29,926 | Passed |
| 28 | 7a4f988 | 4, 5, 7 | 135 | 59,637 | 49,922 | Passed, and so did the whole suite |
| 29 | 7a4f988 | 25 | 22 | 25,060 | 59,346 | Passed |
| 30 | 7a4f988 | 101 | 4 | 25,282 | 53,302 | Passed |
| 31 | 7a4f988 | 101 | 1 slow catch-up | 17,090 | 38,610 | Passed |
| 32 | 7a4f988 | 101 | 3 | 8,139 | 21,579 | Passed |

Before run 14, one run panicked on an aliased slice in the fault injector. Of three local rehearsals for the separate
machines, one was the seeded failure above and one passed. The third failed because it exported from a damaged disk
without a retry, and got the documented 503.

Runs 14 to 18 preceded the fix of finding 13 and did not reproduce it, so its absence afterward is weak evidence by itself.
The stronger evidence is that the tighter bound held in every probe.

### Separate machines

Thirteen virtual machines with 2 cores ran up to eight members each in H, and up to two in I. Another ran the sources
and the workload of `RandomFaults`, through a temporary test that only set addresses and falsified sources. The sources of
16 or 4 members lied at random moments.

H had a written schedule: a catch-up at 40 Mbit/s a machine, three killed relays, a power loss of all machines on slowed
disks followed by 14 wipes, one inside a partition without a quorum, and one followed by damage to 14 disks. Its processors
were about 90% busy at the end. I had a random schedule, a round trip of 10 ms, 0.2% loss, and damage to three disks after four of its power losses.

| Run | Commit | Members | Partitions | Pauses | Power losses: of 2 or 4 machines, of all | Records | Time answers | Probes | Proofs | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| H | 7a4f988 | 101 | 4 | 1 | 2, 1 | 15,298 | 218,298 | 122,297 | 422 | Passed |
| I | 7a4f988 | 25 | 5 | 0 | 8, 0 | 21,406 | 112,881 | 61,415 | 229 | Passed |

Every node with a damaged disk logged damage, and no other did. `isolation` applied to three partitions of H, and to none of I.

Not covered: Byzantine members, counter drift, leap seconds, more than 101 members, and the peak rate. H had about
70 bulletins a second, and I about 250. An error of an interval below a request's round trip passes.

### Findings

| | Finding | State |
| --- | --- | --- |
| 14 | One of 4 nodes had a downlink of half the nominal load for 12 s, and was watched for 35 s. At 2 MB/s it refused time for 0 s before the fix of the fetches, and for 10 and 23 s after it. At 0.5 MB/s that was 31 s before, and 29 and 33 s after. The load is closed-loop on a shared machine, so it differs between runs, and the proxy adds buffers. | Remains, as a known limit in `docs/guarantees.md` |
| 16 | Catch-up uses about half of a slow link: 20 MB at 2 MB/s took 17 to 20 s before that fix, and 22 to 23 s after it. In H, 32 nodes that had missed 21 s stayed unready for the 20 s in which eight of them and their clients shared 40 Mbit/s. | Remains. It costs only time, and the cause is not established. |
| 17 | `docs/architecture.md` said that a slow downlink keeps room for time rounds, which finding 14 contradicts. | Fixed: it says so only of fetches. |

## Fifth check, of the two-phase protocol

A model that wrote none of the product reviewed the changed tests since 3fc6f7eb, read the new change of relay and the new time rounds, and ran the harness.
It wrote the fix of finding 18, which nobody has reviewed. No human has reviewed its work. No run lost a bulletin or gave a wrong answer. One wrong answer was found by reading, and is fixed.

### Promises

| Promise | Rules of the harness |
| --- | --- |
| 1. One bulletin and interval for a sender and sequence, which survives a restart | `agreement`, `integrity`, `durability` |
| 2. Totality, in the sender's order | `totality`, `order` |
| 3. True time or a refusal, also in a time file and after a freeze | `time_interval`, `bulletin_interval`, `round_rule`, and a scenario's expected refusals |
| 4. One round's intervals are equal | `round_overlap`, `round_rule` |
| 5. Nothing unconfirmed without a quorum | `isolation` |
| Proofs and exports verify offline | `contract`, `release` |
| Refused and dropped bulletins are never delivered; an id is delivered once | `refusal`, `outcome`, `deadline`, `idempotency` |
| Order across senders, and the lag of a live node | `chronology`, `lag` |
| Complete 404s, searches, exports, verified feeds and periods | `completeness` |
| A restore reuses no sequence and denies no loss; a replaced key is shut out | `recovery`, `retirement` |
| No honest member is accused | `verdict` |
| Honest senders are served, and service resumes | `availability`, `resumption`, `max_p99` |

Only other tests cover timestamp tokens, hardware clocks and an archive in a bucket. No behavior of the harness collects complaints and shows the certificate to some members only, which the simulator's liars do.
None alters the messages of a collected poll. None falsifies a pong to misplace a round that omits a member; that bound was checked by reading.

### Findings

| | Finding | State |
| --- | --- | --- |
| 18 | **Wrong time.** Since 36956fa1, if all sources jumped by 1 s while `f+1` counters failed, a node with a correct counter served the jump. It had refused before. | Fixed in ac41746d, which removes the rule and [widens F268 again](bug-F268-repaired-counter-counts-as-faulty.md). `TestCounterFaultsDoNotLegitimizeCommonJump` |
| 19 | After a restart of all members, one faulty member forced 20 changes of relay with 20 stored certificates. | Fixed in 147a8f88. `TestReplayedTermCertificatesReplaceNoRelayAfterARestart` |
| 20 | The test of a censor after a burst of changes no longer reached its case, at 3fc6f7eb already. The censor keeps its term. | Open, in K200, with a marked test |
| 21 | The test of a drop in bandwidth had been eased, so that its original seed could miss both limits. | That seed must meet them again. |

The other changed tests are as strict as before, or differ as the design does: an exposed member's complaint now counts. Three checks excuse more, each in a narrow case:
a 503 on a disk that fills during a start, a 503 while a node refills its archive, and a missing round after the restart of an upgrade. The second verifier's tests of compressed files are skipped before Node.js 22.15.

### Reproductions of earlier bugs

Of 132 scripted cases, 123 hold, at a2c6503c to 8e3cbbb8. Twelve of them were ported to two phases: F1, F10, F43, F44 and F45.
F1's attack with a lifetime of 10 s gets its late votes from a build without the wait at a start, and not from the product. The other ports have no such control.
Nine prove nothing: six need a faulty member that was not ported (F26, F39, and parts of F1, F43 and F44), two miss their trigger (F11, F36), and the package's (F70) was not run.

Twelve of the 123 first failed or did not finish their set-up, at the lowest priority and a load average of 200 to 900. Four of those were refusals of time (F40, F44, F48); where the script prints the status, it had `host_starved`.
They hold at the normal priority, or at a lower load. The drift case of F1 and the crashes of F43 also needed changes to the script's timeouts and number of attempts.

### Records under load

Members lie (8 of 61, 22 of 103), and 12 more are wiped, killed, paused or frozen. At 61 members three of those are cut off instead, which is `byzantine-and-crashes.toml`. All ran on one shared machine with 32 cores.
Every failure was of `availability` and `catch_up_within` alone.

| Commit | Members | Bulletins/s | Cores of the nodes | Records | Time answers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 83436104 | 61 | 3,000 | 4.8 | 10,811 | 2,011 | **Failed**: 91% refused or timed out, at a load average of 700 |
| 83436104 | 103 | 300 | | | | **No verdict** within 100 s, at a load average of 900 |
| 8e3cbbb8 | 103 | 300 | 7.1 | 11,898 | 3,492 | **Failed**: 11% refused |
| 770acde9 | 61 | 3,000 | 8.5 | 57,909 | 3,437 | **Failed**: 27% refused |
| 770acde9 | 103 | 300 | 5.9 | 6,630 | 2,987 | **Failed**: 79% refused or timed out. Trusted time became up to 6 s wide, and delivery stalled for 16 s. |
| 770acde9 | 61 | 3,000 | 14.6 | 78,850 | 6,096 | Passed, with a p99 of 353 ms |
| 770acde9 | 103 | 300 | 14.6 | 13,906 | 5,217 | Passed, with a p99 of 384 ms |

The last two repeat the two before them, with the same seeds, after other jobs had ended. The number of cores is the evidence for the cause; the stall was not traced further.

### Every scenario, at 770acde9

135 of the 138 files ran; the soak and the two with 1,000 members did not. 130 pass. The other five fail only `availability` or a limit on latency, and every Byzantine behavior acted in its own scenario.

| Size | Files | Result |
| --- | --- | --- |
| As written, with 61 members | `steady`, `byzantine-mixed`, `mixed`, `wipe`, `restore`, `kill-all`, `power-loss`, `byzantine-and-crashes` | Passed, the last as above. The p99 of the first two was 69 and 83 ms. |
| 61 or 101 members, 1,000/s for 10 s | The seven behaviors of forwarders | Passed |
| 103 members in place of 301, at most 300/s, a third of the faults | The four of a large group | Passed |
| 13 members for Byzantine ones, otherwise at most 7, mostly at 300/s | The other 116 | 110 passed, and `relay-slowed` at 61 members |

| Failure | Cause |
| --- | --- |
| `batch`: 73% got 429, and 79% at 61 members | The target of 100,000/s is not met. The third release and 3fc6f7eb fail alike at 7 members. |
| `three-sites`: a p99 of 186 ms, and 223 at 61 members, against 100 | A [known miss](../docs/performance.md). The third release and 3fc6f7eb fail too. |
| `relay-slowed`: a stall of 143 ms at 7 members, against 100 | The file needs `f` of 3 or more. It passes at 61 members, and counts as passed. |
| `long-absence`, `late-wipe`, `retention-crash-and-wipe`: refusals | They ran at the lowest priority beside 14 other clusters, and refused from the first seconds, the last two before any fault. They were not repeated, so their availability is unproven. |

A first attempt at the lowest priority was ended after seven files. Five of them had failed `availability`, and one of those also a limit. All five pass at the normal priority.
