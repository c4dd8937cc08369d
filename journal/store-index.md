# The archive and its indexes

## Problem

Every node stores every bulletin, so a microsecond a bulletin costs 0.2 cores at 3,000 a second. The
evidence must fit in 512 bytes a bulletin. Reads must stay exact and fast at 10 million bulletins, and
a damaged index must never turn into a false "not found".

Figures come from `BenchmarkHistory` and `BenchmarkCommit`, on the shared machine that
[store-commit.md](store-commit.md) describes.

## Evidence size

Estimates for a block of 12 bulletins in 9 batches, with 41 votes:

| Encoding | Bytes a bulletin |
| --- | --- |
| The wire encoding, each certificate once | about 650 |
| Varint times in votes; Merkle root, subject digest and certificate digest derived on reading | about 500 |
| Predecessor and opening digests as references to records that have them | about 460 |

The last is built, and measures 469. Signatures are about two thirds of it, so only fewer blocks or
aggregate signatures would gain much more. The cost: a proof or catch-up rehashes the payload, and one damaged
certificate affects every link that refers to it. Each link keeps its stamp, so get, query and stream read no certificate.

## Why the index is not Pebble

The plan was Pebble without its log. It was first dropped after reading its failure paths:

- Its marker files panic when a directory sync fails (`vfs/atomicfs/marker.go`), where the node must carry on.
- Opening it for writing needs disk space, and reads must work after a restart on a full disk.
- Its manifest would be a second commit point beside the store's.

The entries are triples of integers that are never updated or deleted. So the index is a memtable, one immutable
B-tree file a checkpoint, and merges that keep each run more than twice as large as the next.

It was measured later, with the index entries of 3 million bulletins of the reference load (commit "Prototype: measure Pebble as the index"). Pebble had no log,
a 16 MiB memtable, a 32 MiB cache and Bloom filters on the term, and no other tuning. Three alternating runs, in processor time, on 4 of 32 threads at a load average of about 90:

| | This index | Pebble v2.1.7 |
| --- | --- | --- |
| Inserts and merges, µs a bulletin | 4.3, 3.9, 4.2 | 26.7, 24.0, 27.2 |
| Bytes a bulletin | 21.6 | 51.7, 51.4, 53.8 |
| Check of a new id, µs | 1.1, 1.0, 2.0 | 77, 69, 83 |
| Lookup of a sequence, µs | 9.8, 7.1, 11.1 | 17, 38, 56 |

I did not profile why. Our runs store deltas of integers, and sort once for each log checkpoint, where Pebble inserts each key into a skip list. The id check is unfair to
Pebble in one way: our filters exist only for runs written since the start.

The node had linked Pebble only for `vfs`. `internal/disk` replaces that in about 200 lines, which took the binary from 29.0 to 25.7 MB and from 36 modules to 25, without Sentry.
Protobuf stays, because the Prometheus client needs it. Tests keep Pebble's crashable file system through an adapter.

## Choices

| Question | Choice | Reason |
| --- | --- | --- |
| What is a position? | The link's ordinal, with a row that gives its offset | A peer's copy may have another ready certificate, so a repair cannot overwrite in place. It appends, and changes the row. |
| Where is the hash of the order? | In the rows, not the archive | If links lose both record and row, a rebuild must guess their order. A stored hash would validate cursors across a wrong guess; a recomputed one refuses them. |
| Time ranges | Second → zones of 128 links | With a minimum and maximum per zone, a sender that holds back one old batch in each zone would force a full scan. |
| Links that a rebuild cannot read | Candidates for every query | Their ids and topics are unknown, so leaving them out would be a false "not found". |
| This member's ids | A list of their own | Otherwise a faulty sender could repeat a predictable id and slow down publishing. |

## Tuning

| Change | Before | After |
| --- | --- | --- |
| Ids go to an unsorted slice, not a map (2,000 bulletins a block) | 3.2 µs of CPU a bulletin | 2.8 µs |
| Cache of 1,024 decoded inner pages (check of a new id, 10 million bulletins) | 56 µs | 39 µs |

Both gained less than expected, and each is one run. The id check still reads one leaf of every run, so a batch of
10,000 new ids takes 0.4 s at that size. [overload.md](overload.md) describes the Bloom filter that followed.
At 100,000 bulletins a second, 2.8 µs is 17 cores for 61 nodes, which makes the store a bottleneck of that target on one machine.

## Measurements

All figures are for generated commits of the reference load: 61 members, 250 blocks a second of 12
bulletins, each with an id and a topic. The machine is a 32-core AMD EPYC VM with a virtio disk and
ext4, which other jobs loaded heavily at the time.

| Size | Value |
| --- | --- |
| Archive, beyond bodies, ids and topics | 469 bytes a bulletin |
| Rows and index | 68 bytes a bulletin |
| A new directory, with 61 and 1,000 members | 160 KiB and 480 KiB |

Commits of 61 processes on one disk, three runs: p50 3.6 to 15 ms, p99 25 to 64 ms, and 0.4 to 0.5 ms of CPU a block.

```sh
go test -c -o store.test ./internal/store
for i in $(seq 61); do GOMAXPROCS=2 ./store.test -test.run '^$' -test.bench Commit -test.benchtime 4000x & done; wait
```

Reads with 10 million bulletins (11 GB, in the page cache), mean of one run. A page has 100 records.

```sh
GOMAXPROCS=4 ./store.test -test.run '^$' -test.bench History -bulletins 10000000
```

| Operation | Time |
| --- | --- |
| Close and open with a full log file | 115 ms, and 1 MiB of heap afterwards |
| Get | 22 µs |
| Proof chain | 106 µs |
| Check that an id of this member is new | 39 µs |
| Query by id | 59 µs |
| Page by sender, by a rare topic, by both sender and topic | 0.9, 0.8, 2.0 ms |
| Page of a 10 ms range, of an open-ended range | 0.9, 1.8 ms |
| 1 MiB of catch-up | 8 ms |
| Stream all records | 63 s |
| Read all links with their certificates | 141 s |
| Rebuild the index | 51 s |
