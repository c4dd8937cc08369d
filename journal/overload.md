# Overload

## Problem

Beyond capacity, nodes answered 503 and 504 besides 429, and on slow links delivery stopped. All figures are from
`quorate-harness` on one shared 32-core machine whose load average was between 10 and 170. Each is one run unless a
range is given, so counts of answers are more reliable than latencies.

## Slow links

`low-bandwidth.toml --nodes 10 --rate 150` limits every node to 1 MB/s. It gave 391 × 503, 331 × 504 and a stall of 7.3 s.

The first guess was that time messages wait behind blocks in the send queue, and need a priority. That was not built.
The harness's links, like real ones, buffer what a node has written: 128 KiB on each of 9 connections is over a second, and no
priority passes it. The cause was how much the nodes wrote.

| Change | Result (the first two with the limit shortened to 12 s) |
| --- | --- |
| A congestion window at each sender, and a block limit that follows the slow block's size | 3 × 503, no 504, longest stall 0.6 s |
| A congested relay yields to an overdue time round | 429 only in 4 of 4 runs |
| All changes, the scenario as it is | 429 only in 7 of 7 runs; longest stall 0.8 to 0.9 s in the three that recorded it |

A harsher case offers 4,000 bulletins a second in requests of 200, about 25 times what the links then carry. A count of
bytes by message kind showed a retransmission storm: with timeouts of 60 ms, most nodes queued 3 to 13 MB of copies in the first second.

| Change | 503 | 504 | Delivery under the limit |
| --- | --- | --- | --- |
| Neither of the following | 43,000 | 8,000 | None |
| Batches of at most 64 KiB, alone | 48,000 | 8,600 | None |
| A relay waits for a late full block, a stalled sender stops, and retries are paced by size | 900 to 13,500 (5 runs) | 3,200 to 7,200 | Continues |
| A relay also counts as congested when its own batches are late | 400 to 1,800 (3 runs) | 4,300 to 5,500 | Continues |

The counts are of about 85,000 bulletins. This case is not solved. The likely cause of the 504s is that one request from each sender
already exceeds what the links carry in 10 s. Removing the 503s would need acknowledged flow control in the transport, so that the network never holds
more than a fraction of `max_round_age`.

In the simulator at 16 nodes and 3,000 bulletins a second, the changes left the p99 within 2 ms with no fault, with one or three paused
relays, and with a censoring relay. The longest delay with three paused relays rose from 78 to 85 ms.

## Saturated processors

At 4 nodes with `GOMAXPROCS=2` and 200,000 bulletins a second for 8 s, the nodes delivered 486,000 and answered 76,400 with 503.
`/v1/time` had a p99 of 385 ms, although it touches no peer, so the delay was in Go's scheduler, behind the publish handlers.
With bounded decoding, early refusal and the id filter together, they delivered 1,061,000 with 429 only, and that p99 was 39 ms.

The queue's limit by age alone admits everything for that long, so the wait grows with the offered rate. The limit by drain
rate does not. Its first version refused requests under light load just after a partition, when little had drained.

## Bulk speed

| Change | Gain by itself |
| --- | --- |
| A Bloom filter of the member's own ids for each index run | 2.78 → 2.50 cores for 4 nodes at 30,000 a second, side by side. Admission fell from 29% of a saturated sender's profile to 5%. |
| The log and the archive keep buffers of up to 8 MiB, not 2 | They made 38% of the allocations under overload. At 30,000 a second the difference, 1.71 → 1.66 cores, is within the noise. |
| The client decodes a batch response in one pass | About 5% of the CPU of `publish --jsonl` and no time, so it was dropped. |

| Case | Result |
| --- | --- |
| Batch endpoint, 4 nodes, 100,000 a second | p99 97 ms with 6.3 cores; before, 61 ms with 7.1 cores. At 150,000, 4% got 429. |
| Batch endpoint, 16 nodes, 50,000 a second | p99 232 ms with 11.2 cores |
| 10,000 at once, 4 nodes | 210 to 347 ms (3 runs). In two of them the harness generated for 50 ms, the node read, decoded and queued for 65 to 70 ms, and delivery took 94 and 151 ms. |
| 10,000 at once, 16 nodes | 464 ms; before, 452 ms. The reference load had a p99 of 108 ms over the 6 s run, both before and after. |
| Five bodies of 256 KiB a second in the reference load, 16 nodes | p99 42 ms for the reference load, and 48 ms for the large bodies |
| `publish --jsonl`, 600-byte bodies, 4 nodes | About 30,000 a second. It sends one request of 2 MiB at a time, to keep the order. |

## Stalled subscribers

A blocked write kept its records and their encoding alive. A budget with eviction would disconnect slow subscribers, and a budget
without it would be held by the stalled ones. So the handler writes chunks of 32 KiB and refers to the rest by a weak pointer.
If the garbage collector frees the rest, it is read again from the store, and checked against the bytes already written.

With 512 stalled subscribers, a node's RSS was 287 MiB before. It now peaks at 168 MiB, which the runtime's memory limit determines.

## A steep drop at 61 nodes

`low-bandwidth.toml` failed at 61 nodes and 3,000 bulletins/s. At its 1 MB/s, one time round alone took its opener 0.85 s. With 4 MB/s for
8 s, which should carry about 500 bulletins/s, a count of bytes by message kind showed a collapse: the median node filled its link with
copies. Each row is one traced run, and includes the rows above it.

| Change | Publishes with 503 |
| --- | --- |
| None | 2,599, 3,410 and 3,881 |
| No sender relays for itself while relays fail in a row, and a relay with at most `f` replies repairs no leaf directly | 613 and 559 |
| Senders on a side relay submit to each new relay too. Before, a congested lowest rank kept them waiting for a retry. | 987 |
| The timeouts grow sixteenfold, not eightfold, and a relay after such failures starts with the smallest blocks | 30 |

This did not solve the case: the group delivered only about one block a second. A block takes at least one bulk batch of up to 64 KiB,
a new relay repairs its first blocks twice because it has no estimate of their time, and so each relay is replaced before it has adapted.
The likely cure is a relay that measures the bandwidth of its own link.

## Measuring the uplink

### The budget at 1 MB/s and 61 members

| Item | Time on the relay's link |
| --- | --- |
| A certificate of 5 KB | 300 ms directly to all, 40 ms to 8 forwarders |
| A block | 8 ms for each KB, and 7 ms more at a forwarder. A bulletin of 64 KiB takes 1 s of the 1.5 s until the expiry. |
| Roofline | 125 KB/s of payload, or 190 bulletins/s |
| What the senders sign in 100 ms of the offered load | 1.5 s. A request ends with 504 after 10 s, so they must stop within about 300 ms. |

A trace of the unchanged scenario counted, for all nodes during the limit, 141 MB of time messages, 135 MB of side relays' blocks, 47 MB of
supplied links, 28 MB of submissions, 21 MB of direct certificates and 50 MB in trees. The term reached 43, the senders had 1.4 MB
undelivered, and 84 bulletins were delivered.

### Options

| Signal | Why not |
| --- | --- |
| Drain of the send queue, or `TCP_INFO` | The kernel and any proxy buffer more than a block on each connection. |
| The relay's votes or a block's arrival rate | The senders need the signal too, and a faulty relay controls what they see. |
| More failed terms than faulty relays explain | Sound, but it takes over 1 s, and each term fills more links. |
| A padded ping to all, timed at the `q`-th reply | Sound, but `2n²` messages at each failure of a relay, and busy processors look like slow links. |

These were rejected on paper. The choice was a packet pair to one peer, confirmed by two more. In a traced run of `byzantine-mixed.toml`
and one of `relay-failover.toml`, at a load average of 50, no sample of any node showed a slow link. The second sent about 40 probes a second in all.

### Steps

Each row includes those above it. The machine's load average was 35 to 80. "Delivered" counts 14 s of the limit. From the second change on, time rounds use forwarders.

| Change | 503 | 504 | Delivered |
| --- | --- | --- | --- |
| None | 8,576 | 1,152 | 84 |
| Timeouts and repairs follow the measurement, and certificates use the tree | 820 | 1,235 | 33 |
| No new batch during a measurement; leave side relays after it | 2,317 | 4 | 810 |
| No retry, term request or new relay's block during it; no repair before a leaf replies | 17, 23 | 183, 102 | 708, 881 |
| Two blocks in flight; no fetch during a measurement | 24, 5 | 138, 50 | 843, 1,141 |
| One block again; bulk batches alone; the entries of an expired block are queued again | 5, 47, 0 | 52, 122, 0 | 1,094, 761, 1,224 |
| Paced copies; block size from the measurement; four timeouts for a relay that sends | 1 | 0 | 1,211 |
| No repair during a measurement; copies yield to a probe | 0, 65 | 0, 8 | 1,482, 1,336 |
| The window closes during any measurement, not only with a late batch | 0 in 5 runs, 28 in one | 0 | 1,214 to 1,785 |
| The relay waits 1.3 s before a fourth probe | 0 in 8 runs | 0 | 1,348 to 1,644 (the 5 traced runs) |

The longest stall of the last 8 runs was 0.8 to 1.3 s. The same scenario passed once each at 4 MB/s, at 12 MB/s, and with `--nodes 10 --rate 150`.

| The final code without | 503 | 504 | Delivered | Longest stall |
| --- | --- | --- | --- | --- |
| The engine's wait during a measurement (load average 135) | 814 | 1,185 | 266 | 3.3 s |
| The transfer time in the timeouts | 2,678 | 23 | 778 | 1.3 s |
| The wait before repairs | 3 | 0 | 1,054 | 2.8 s |
| Certificates through the tree | 0 | 0 | 990 | 2.3 s |
| Paced copies (3 runs) | 0 | 0 | 1,125 to 1,380 | 0.9 to 1.2 s |

The other rules were not measured alone. The rule that a relay starts with the smallest blocks after failed terms was removed.

### Wrong guesses

- **Longer timeouts would be enough.** The measurement takes 200 to 500 ms. By then the old timeouts had sent 44 senders to the standby, and
  the senders had signed 11 s of work. The wait matters more than the estimate.
- **A second block would fill the idle link.** It kept the forwarders busy without a pause, so they missed time rounds.
- **The dispersion gives the speed.** TLS records and the link's burst hide up to half of a probe. It now only confirms that the link is the cause,
  and the probe's round trip gives the speed.
- **A relay can measure while it sends.** It found two to five times the true time, and paced itself down to that.
- **The wait needs no bound.** A build whose reports lacked the nonce stopped the group for good. A node now gives up after five unanswered probes.

With these changes, five runs of `low-bandwidth.toml` on the shared 32-core machine delivered 96 to 117 bulletins/s.

### Cost on a fast network

The p99 in ms, in alternating runs. The load average differed by up to 60 within a pair, and was steadiest in the last row and the last two pairs of the row above it.

| Scenario | Before | After |
| --- | --- | --- |
| `steady.toml`, 15 s | 170, 103, 96 | 152, 110, 97 |
| `byzantine-mixed.toml`, 15 s | 542 | 408 |
| `three-sites.toml`, 12 s (both miss its limit of 100) | 256 | 276 |
| `relay-failover.toml` | 247, 233, 188, 368, 391 | 291, 295, 215, 484 (traced), 359 |
| The same at 300 a second | 117, 212, 158 | 200, 171, 435 |
| The same at 25 nodes and 500 a second | 43, 38, 35, 39, 39 | 56, 47, 47, 38, 37 |
| `steady.toml` at 25 nodes and 500 a second, 6 s | 28, 28, 29 | 26, 34, 31 |

The p99 of `relay-failover.toml` was higher in 9 of 13 pairs. The probes' bytes, 1.5% of the traffic, do not explain that. Three alternating pairs on a machine
with no other job showed no difference: 534, 233 and 207 ms at `1002d6a`, and 372, 217 and 233 at `47ab5e1`.
On the shared machine, its longest stall at 61 nodes was 154 to 344 ms before and 149 to 220 ms after. Four more pairs, side by side on
eight saturated cores, failed with both versions.

### What remains

- The run with 28 × 503 had blocks of 175 KB at the drop, because the processors were saturated. The relay's messages then queue for 2 s, so the time
  rounds omit it. Fewer probes make that rarer and do not exclude it. An opener could wait longer for a member whose nonce was late in the last round.
- With `f` silent members added to the scenario, one run had 655 × 503 and no 504. A round then needs every honest node.
- When the bandwidth returns, the senders may notice before the relay does, and replace it once or twice.

## Long block cycles

The problem: on a machine short of processors, fault scenarios gave 429s while the relay's queue was empty. A trace of `twins.toml` showed eight
blocks a second. A batch takes three or four blocks, so every delivery was near the target delay of 0.5 s, and the windows halved. A smaller window does
not shorten a cycle whose cost is mostly fixed, so the busiest senders were held below their rates.

A batch now counts as late only after ten blocks as well, or after three target delays. Slow and unmeasured links keep the old rule.
All runs have 61 nodes and 3,000 bulletins/s, confined with `taskset` on a machine that other jobs loaded. Each cell lists the refusals of every run.

| Run | Delay alone | Delay and block count |
| --- | --- | --- |
| `twins.toml`, 14 s, 20 threads | 3,397 | 0 |
| `steady.toml`, 12 s, 14 threads | 0 | 0 |
| 8 s, 10 threads | not run | 0, 2,266, 0 |
| 10 s, 9 threads | 6,983, 14,788, 11,455 | 13,491, 3,120, 1,667 |
| 12 s, 8 threads | 3,135, p50 715 ms | 4,729, p50 1,739 ms |

These runs allowed four target delays. The last row is a true overload, where the larger windows only add latency, so the limit became three.
The one traced failure at 10 threads began with three changes of honest relays after the jump from idle to peak.

## Rules and limits in detail

As built at `dd43ec01d`.

### Busy hosts

A block costs about the same whatever it carries, so a group that is short of processors or has slow disks sends fewer and larger blocks.
Each node estimates its own *load*, and all that must allow for it derives from that. No relay can raise it except by real work.

| Part of the load | Measured as | Effect |
| --- | --- | --- |
| Processors | The longest recent delay of a timer: about 3 ms on a healthy host, and 25 to 100 on a starved one | The [relay's limit](../docs/architecture.md#relays) is 3 to 16 times that. From 4 ms, [time answers](../docs/time-sources.md#frozen-machines) share fewer checks. From 10 ms, the scrub and other background work yield. From 20 ms, blocks and polls wait for an overdue time round, and finishers take turns. |
| Disk | The longest recent write, the running one included | The relay's limit includes three of them. Windows and batches grow in proportion. |
| Links | Three times the last [probe](../docs/overload.md#slow-links), scaled to the recent blocks | The relay's allowance includes that time twice. |

The scenarios `eight-cores`, `four-cores`, `slow-disks` and `medium-bandwidth` test this with 61 nodes and 3,000 bulletins/s.

### Where load is limited

| Stage | Rule |
| --- | --- |
| Decoding | Requests above 16 KiB use at most half of the processors. One that waits 1 s for its turn, or that meets a full publish queue, is refused without being decoded. |
| Publish queue | An overload starts when the queue holds 32 MiB or its oldest request is 2 s old (or half of `block_lifetime`, if that is more), and ends 2 s after the last refusal. Meanwhile the queue holds only what it drains in 0.5 s, plus 128 KiB while it is younger than 0.125 s. An empty queue takes any request, and a full one those within their [token's share](../docs/tokens.md#fair-shares). |
| Late refusal | A request of which nothing was sent after half of its `timeout`, and at least 2 s, is refused at that moment. |
| Congestion window | Bounds a sender's undelivered bytes, between 2 KiB and `window_bytes`. It starts at 128 KiB, halves every 0.5 s while the oldest batch is that late, and grows with faster deliveries up to four times what is in use. On busy hosts a batch is late only after ten cycles, up to 1.5 s, or after twenty of the node's own waits. The window stays above an `n`-th of what the group delivers in 0.25 s, up to 64 KiB. |
| Batch | At most 64 KiB and half of the window, unless one bulletin is larger. While four batches lack an echo certificate, one below 32 KiB follows only once a second. |
| Block | The payload limit starts at 64 KiB. It shrinks, down to 8 KiB, after the links take 0.25 s to carry a block. After half of that it doubles, up to 512 KiB for each 64 members and at most 2 MiB. No block follows a late one for up to 1 s. |
| Turns | A block takes small entries first, and then one batch of 32 KiB or more from each sender in turn, for which it reserves items. The next block continues where a full one stopped. |
| Time rounds | They share the connections with blocks. A relay that recently needed over 0.12 s for a block sends no block while its newest round is older than half of `max_round_age`. |
| Retries | A sender with over 16 KiB in flight waits at least 0.5 s before it repeats its entries. Its first wait is at most 3 s. |

`quorate_publish_queue_bytes` shows the queue. [api.md](../docs/api.md#limits) has the limits on the size of a request.

### Readers

Voting, time rounds and publishing come first. Streams, searches, records, proofs, exports and replies to peers that catch up
run in time slices of about 1 ms, one at a time. Together they get a quarter of the node's processors, and at most one, even on an idle node.
A stream that has reached the end of the archive can use a second slice, for up to a quarter of that time, so a stalled reader does not delay it.
The wait for the disk counts, so readers have at most two disk reads in flight. A reader that waits for its client holds no slice.

| Waiting reads, in four equal parts | First within the part |
| --- | --- |
| Replies to peers | They take turns. |
| Requests | The one that has used the least time, so a lookup passes an export. |
| Streams | The one nearest to the end of the archive, so live streams pass replays. Those within 1 MiB of the end take turns. |
| Any | The one that has waited longest, so none starves. |

A part that nobody needs goes to the others. Live streams with the same filters share each record's encoding.

`go -C bench run ./cmd/overload readers --duration 6s` runs 4 nodes with 200,000 stored bulletins and 500 new ones a second. Latency ends
when a live stream of every node has the bulletin. No publish was refused. The machine, 32 AMD EPYC cores, was shared, so the figures are noisy.

| Readers at each of two nodes | Runs | p99 without them | p99 with them | Read by all | Peak RSS |
| --- | --- | --- | --- | --- | --- |
| 500 replays, 10 s | 3 | 21, 22 and 47 ms | 22, 60 and 90 ms: 1.0, 2.7 and 1.9 times | 306 to 333 MB/s | 158 MiB |
| 500 replays with a topic filter | 1 | 34 ms | 31 ms | 5 MB/s | 138 MiB |
| 500 live streams | 2 | 35 to 42 ms | 103 to 126 ms | 560 MB/s | 125 MiB |
| 128 proofs | 1 | 46 ms | 49 ms | 3 MB/s | 131 MiB |
| 128 searches | 1 | 45 ms | 23 ms | 8 MB/s | 165 MiB |
| 4 exports | 1 | 25 ms | 40 ms | 181 MB/s | 171 MiB |

Ratios above 2 occur chiefly in the moment when all replays connect.
Live streams take turns, so 500 of them delay each other. On a node with one processor, readers share it with voting: at 200 bulletins a second,
500 replays raised the p99 from 37 to 80 ms, and with two processors from 27 to 35 ms.

### Stalled clients

A client is *stalled* while it sends or receives less than 64 KiB, or leaves its connection idle. That costs it nothing until another client needs
what it holds. The node then closes the connection that has stalled longest. A closed stream resumes from its cursor, and a closed publish is retried with its `id`.

| Resource | Limit | Taken from a client that has stalled for | Otherwise |
| --- | --- | --- | --- |
| Connections | 8,192 | 1 s | The new one closes. |
| Connections that have shown no valid token | 2,048 | 0.5 s after it connected, stalled or not | The new one waits. |
| Publish requests in progress, counting 24 KiB extra for each and 640 bytes for each JSON object of a batch | 64 MiB | 1 s | 429 at once |
| Those above 128 KiB | 32 MiB | 1 s | 429 after 1 s |
| Streams; searches; records and proofs; status and rounds | 512; 8; 128; 32 | 5 s | 429 after 1 s |
| Unread records and proofs above 64 KiB | 32 MiB | 5 s | 429 at once |
| Exports and time logs | 4 | 30 s, when it closes anyway | 429 after 1 s |
| Scrapes of `/metrics` | 4 | 1 s | 429 after 1 s |

Above 1,024 connections, publishers are served in the order of arrival, after the node's other work, and an idle one takes about 5 KiB, plus the buffers of TLS.
A stream, search or export ends within a second of its token's revocation, even if it is stalled. On Linux a connection holds about 64 KiB of unsent data in the kernel.

### Cost of a request

Time and memory grow linearly with the size of a request. A retry reads each stored batch that holds one of its ids once.
`go -C bench run ./cmd/overload limits` sends two batches at once, each of 10,000 bulletins or 16 MiB, and retries them.
It then reads them at each endpoint's limit of concurrent requests. These are single runs on the same machine:

| Bulletins | JSON | First try, CPU time | Retry, CPU time | Peak RSS, with the reads |
| --- | --- | --- | --- | --- |
| Bodies of 1 byte | 0.5 MB | 0.2 s | 0.1 s | 73 MiB |
| Bodies of 1,600 bytes | 33 MB | 1.2 s | 0.5 s | 173 MiB |
| Bodies of 256 KiB | 33 MB | 1.0 s | 0.2 s | 171 MiB |
| 2,048 headers each | 34 MB | 5.2 s | 3.8 s | 183 MiB |
| 16 refs each | 11 MB | 1.1 s | 0.6 s | 167 MiB |

The runtime's soft memory limit of 160 MiB determines most of those peaks. It rises while the live heap needs more, to leave a third of that heap for garbage. The benchmark runs each node under an `RLIMIT_DATA` that ends it at 256 MiB.
That limit excludes the page cache and the sockets' buffers.

### Slow links

A late certificate has two possible causes. A faulty relay needs retries at once, and a slow network would be congested by them.
So a node measures its own links before it reacts.

1. **Probe.** When the relay is late, the node sends two peers, of which one stays the same while the links are fast, a short message and 48 KiB behind it. A peer reports the time between
   their arrivals. A busy peer delays both, and only a slow link separates them.
2. **Wait.** Until the first reply, the node requests no other relay, postpones fetches, and for up to 0.5 s starts no batch or retry. On a fast network this takes one round trip.
   After 0.25 s its uplink evidently has a backlog, so it also stops forwarding.
3. **Decide.** The links are *slow* if the report exceeds 30 ms plus two round trips, which is about 1.5 MB/s at up to 64 members. The *spread time* is 16 times the report, and at most `block_lifetime`.
   Any peer can feign that by waiting, but none can reply before it has the 48 KiB. So three other probes follow at intervals of 60 ms, and a reply within 15 ms ends the mode.
   The node then probes one random peer after each spread time, or after `block_lifetime` while cycles are long. A lower result at most halves it, and the next probe then follows after 60 ms, to the same peer if that has replied so promptly.
   Slow links count as fast again only below a quarter of the threshold. A relay also probes during every long cycle, but repeats no probe behind that block. On slow links no probe starts while a time round is overdue.

| On slow links | Rule |
| --- | --- |
| Timeouts | A cycle's allowance includes the spread time. The node asks no witnesses, and is none. |
| Sender | Its window drops to an `n`-th of what spreads in `block_lifetime`, and to no less than 2 KiB. |
| Blocks | They travel as [shards](../docs/dissemination.md#shards), already while the first reply is awaited. They leave at the measured rate, so that other messages pass them. One is in flight, and small ones leave the links idle for half of the time. |
| Fetches | A reply is limited to what the links carry in 0.3 s, but not below 32 KiB or one certified chain. Fetches for a catch-up or a repair wait their turn. Their replies take up to a third of the uplink, in equal parts for the peers that ask. |
| Time rounds | The opener waits for the nonces of all members, up to half of `max_reading_width`. A member whose nonce is in a running round [postpones its own](../docs/time.md#busy-hosts). |

`quorate-harness run scenarios/low-bandwidth.toml` offers 61 nodes 3,000 bulletins/s, and limits every link to 1 MB/s for 15 s.
Delivery continues at about 300 bulletins/s, and the excess gets 429. In [some runs](../docs/performance.md#other-loads) a few members lose time at the drop.
