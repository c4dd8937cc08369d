# Does anything grow with the history?

A node never deletes a bulletin, and the peak load adds 10 million in an hour. Restart time, memory and the time of
a short read must not depend on that size. `go -C bench run ./cmd/history` measures them; bench/README.md has the method.

## How to get 10 million bulletins

| Option | Verdict |
| --- | --- |
| Publish at the reference rate | Takes 56 minutes. |
| Publish through the batch endpoint | Not tried: large batches give few links, and most costs of the store are per link. |
| Random bytes as signatures, as in the store's benchmarks | No proof would verify, and no node could catch up from it. |
| Sign offline and call `Store.Commit` (chosen) | Under 2 minutes on 8 cores for three directories, with 3.3 million valid links. |

The cluster has 4 nodes and bodies have 100 bytes, so that four copies fit in 12 GB. At 61 nodes a certificate has 41 votes
in place of 3 and batches are smaller, so proofs, exports and catch-up cost more there. That was not measured.

## First figures

AMD EPYC virtual machine with one shared disk. The cluster and its clients ran on 8 of 32 cores, while other work kept the
load average between 40 and 150. One run of the command for each size; median (range) of 9 reads or 3 restarts, each from a
cold page cache. The guest's cache was evicted, and the host's may not have been.

| HTTP, ms unless stated | 100,008 bulletins | 10,000,008 | CLI at 10,000,008 |
| --- | --- | --- | --- |
| Data directory | 54 MiB | 2,987 MiB | |
| Restart until it serves reads | 90 (78-132) | 75 (68-82) | |
| Restart until ready | 2.2 s | 2.1 s | |
| Peak RSS after a restart | 35 MiB | 36 MiB | |
| Peak RSS after all reads | 54 MiB | 63 MiB | |
| Get | 1.4 (1.1-2.6) | 2.3 (1.5-3.4) | 15 |
| Proof | 3.0 (2.4-3.7) | 3.3 (2.6-5.0) | 17 |
| Query by id | 1.6 (1.3-2.0) | 2.5 (1.9-3.2) | 13 |
| Query by id, no match | 1.3 (1.0-2.0) | 1.9 (1.2-3.5) | 14 |
| Query by sender | 3.5 (3.0-5.0) | 4.5 (2.6-5.4) | 19 |
| Query by a common topic | 3.6 (2.5-4.2) | 3.5 (3.0-5.2) | 16 |
| Query by a rare topic: 100 scattered records | 29 (16-51) | 38 (26-44) | 51 |
| Query by time | 4.2 (3.2-9.9) | 4.9 (3.4-9.5) | 17 |
| Query by time, no match | 1.7 (1.3-5.1) | 1.9 (1.7-3.6) | 15 |
| Query by sender and time | 9.6 (4.6-16.9) | 6.4 (6.0-9.0) | 21 |
| Query by topic and time | 5.9 (4.6-11.6) | 7.5 (5.3-10.6) | 21 |
| Query by sender and topic, no match | 2.0 (1.6-5.8) | **47** (41-52) | 57 |
| Stream 12 records after given sequences | 8.2 (4.0-10.3) | 7.6 (5.6-9.6) | 20 |
| Export and verify one second (3,000 bulletins) | 78 (15-87) | 82 (74-105) | 96 |
| Stream everything | 0.37 s | 36.7 s | 73.5 s |
| Export and verify everything | 0.67 s | 54.3 s | 53.0 s |
| Catch-up from empty | 2.1 s | 103 s | |
| Peak RSS during catch-up | 65 MiB | **143 MiB** | |

Restarts followed SIGKILL of an idle node, so they replayed almost no log.

## What grows

**A sender with a busy topic that it never used.** The query scans the topic's whole list in the index, here 833,000 entries,
and reads no record. That is linear, at about 55 ns an entry. A list for each pair of sender and topic would remove it, at
the cost of one more index entry for every batch at every node. It is now built: see below.

**RSS during catch-up** looked like a leak: 65, 100, 148 and 143 MiB at 0.1, 1, 4 and 10 million bulletins. At 4 million,
`GODEBUG=gctrace=1` showed a live heap of 10 to 13 MB after 4 s and 20 to 25 MB from 28 s to the end. Two heap profiles, 30 s
apart, put the difference in encoding buffers (about 8 MB) and in the cache of index pages (2 MB; it has 1,024 slots).
Neither holds anything for each bulletin. `GOGC=400` multiplies the live heap by five, up to the node's soft limit of
160 MiB, which explains why 10 million needed no more than 4 million. The run with the profiler peaked at 174 MiB.

**Catch-up** ran at 97,000 bulletins/s, or 32,000 links/s, at 10 million, and at 95,000 at 1 million. It was not profiled for CPU.
A member that lost one hour of peak load needs under two minutes at 4 nodes; the time is linear in what it lost.

**The CLI streams at half the rate of HTTP** (136,000 against 272,000 records/s). It decodes each line and encodes it
again, where the HTTP checker decodes one line in 101.

## Fixes

Measured on an otherwise idle 32-core AMD EPYC (family 25). [The first release](first-release-figures.md#history-size) has the last table.

**A list for each pair of sender and topic** takes that query at 10 million from 47 ms (busy machine) to 1.5 ms. The data directory grew from 2,987 to 2,996 MiB.
Intersecting the sender's list with the topic's would need no new entries, but stays linear when the two interleave, as they do here, so it was not built.
An older index would answer that nothing matches, so the data directory format became version 2.

**The CLI's stream.** A profile put 42% in decoding JSON, 18% in encoding it, and 20% in the background collector and sweeper.
`history --bulletins 1000000 --only "stream all"`, three alternating runs; HTTP took 2.2 to 3.4 s.

| Variant | CLI, s |
| --- | --- |
| Before | 10.4, 9.6, 8.7 |
| Only the RFC 3339 fast path for times, no `fmt` for the cursor, and no copy of each line | 8.1, 7.0, 6.0 |
| All changes | 4.3, 4.0, 4.1 |
| All but parallel decoding of the buffered lines | 6.2, 5.2, 6.1 |
| All but `GOGC=400` | 5.1, 4.5, 5.0 |
| All but the read buffer of 256 KiB, in place of 64 | 5.6, 5.6, 5.7 |

Decoding and printing still alternate. Overlapping them, or printing the node's lines unchanged, was not tried.

## Sizes for seven years

The earlier sizes at 61 members came from a host at a load average above 100, and were expected to be too high, since three phases store two
certificates. They were too low: an overloaded host makes few blocks, and a certificate is stored once a block. These are single runs of the
two-phase protocol, for 15 to 20 s with `archive_period = "5s"`, at a load average of about 55. Three nodes of each run agreed within 1%.

| Bulletins a second | Bulletins | Local archive, bytes | Rows | Index | Bytes beyond the content in `archive_dir`, and before |
| --- | --- | --- | --- | --- | --- |
| 100 | 1,994 | 6,665,611 | 130,572 | 36,760 | 3,200, 1,210 |
| 1,157 | 23,166 | 24,069,372 | 1,082,954 | 347,366 | 610, not measured |
| 3,000 | 45,027 | 38,087,876 | 1,513,234 | 580,922 | 363, 215 |

An idle host makes still more blocks, so these too are lower bounds. The rows and the index grow with the history, to 16 TB at 100 million a day.
