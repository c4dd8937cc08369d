# The store's commit path

## Problem

Three syncs are on a bulletin's path, and 61 nodes on one machine each commit 250 times a second to
one disk. The store also has to survive a failed sync, a full disk and damaged blocks without a
wrong answer and without stopping the process.

## Method

`BenchmarkCommit` in 61 processes with `GOMAXPROCS=2`: one block of 12 bulletins every 4 ms, at the
same instants in all processes. Latency runs from when a block is due, so it includes 0.6 ms of
timer lag. Figures are those of the median process. The machine is a 32-core AMD EPYC VM with one
single-queue virtio disk, and ext4 without a journal. Other jobs shared it throughout (load average
15 to 250), so tails vary a lot and only large differences mean anything.

## Own log against Pebble

The Pebble variant (commit 03736411460e60839ee73c902df60eefb33d67fe, `pebble_benchmark_test.go`) is
favorable to it: each payload and certificate is stored once, nothing is compressed, and no lock is deleted.

| Variant | p50 ms | p99 ms | CPU µs a block |
| --- | --- | --- | --- |
| Timer only | 0.6 | 1.1 | 110 |
| Floor: 16 KiB `O_DIRECT` overwrite and `fdatasync`, 2 runs | 2.5, 3.0 | 6, 9 | 426, 468 |
| Pebble with its own log, 4 runs | 22, 31, 51, 57 | 232 to 399 | 596 to 712 |
| Own log, first version, 3 runs | 3.5, 3.7, 5.9 | 43 to 108 | 521 to 723 |
| Own log, final, 3 runs | 3.6, 8.3, 15.2 | 25, 64, 51 | 496, 495, 408 |

The two slower final runs overlapped a benchmark with an 11 GB history on the same disk. In the
fastest, the p99 of each 2 s period after the first was 8 to 13 ms.

The floor is about three quarters of the CPU cost, and about 7 cores for the whole group. `perf` shows why:
thread switches, the Go runtime's monitor thread, and three device requests a commit. Without a
journal, ext4 also writes the inode on each `fdatasync`, because the modification time changed. The
store's own code is about a fifth of the profile. So the lever that remains is fewer commits, not cheaper ones.

## Changes, one at a time

| Change | Result | Kept |
| --- | --- | --- |
| `O_DIRECT` off | p50 3.6 and 4.2 ms against 3.7 and 3.6 ms, CPU 3% and 11% higher. The first guess, a clear gain from direct I/O, was wrong. | Direct I/O, which keeps 32 MiB a node out of the page cache |
| No zero-fill of the log | p50 4.4 and 4.8 ms against 3.6 and 3.9 ms over the first 12 s | Zero-fill |
| Log files grow by at most 2 MiB a rotation, not fourfold | Fourfold growth wrote 2 GB of zeros in the first seconds: p99 of 18, 41 and 28 ms in the first three 2 s periods, 8 to 12 ms later. With steps, the best run had 43 ms, then 8 to 13 ms. | Steps |
| `sync_file_range` on the archive every 256 KiB | No gain shown: p50 3.6, 15.2, 3.6 and 8.3 ms with it, against 3.3, 3.5, 5.6 and 4.6 ms without | Kept, unproven. It is meant for slower disks, where a 10 MB sync would hold up the log. Measure it on an idle machine. |

Runs before the benchmark had margins around its measurement had a p99 of up to 218 ms, partly because
one process deleted its files while the others still measured.

## Rotation without a stall

Under flooding, the locks can reach 40 MB (20 windows of 2 MiB). Writing them as the first frame of a
new log would stall that commit. Instead, the snapshot is logged in the old file as digests, the next
commit goes to the new file, and the checkpoint writes the full snapshot in the background. Until
then, recovery replays both files. A test holds a checkpoint in its sync while 50 commits succeed.

## Failed syncs

After a failed sync, Linux can keep showing data that it will never write. So recovery never continues
a file's unsynced part: it replays into memory, and writes a new checkpoint and a new log generation.
It first rewrites the manifest that it read, since that too may be only in the page cache. Removing
that rewrite, the sync of the log, the archive or the directory, or the rule that ignores a failed commit's frame, each makes a test fail.

## Damage: two wrong guesses

1. Two manifest files looked like enough. A scenario that flips one bit in every file destroyed both, and the node started empty. Each file now has two copies.
2. Skipping a damaged log frame and refetching its deliveries looked like enough. No answer was wrong, but the
   deliveries returned in another order, so the node refused its own cursors. Peers cannot restore a
   local order. Each frame now has an XOR parity stripe of 512 bytes or 1/64 of its size, and the scenario passes.

## Rules and limits in detail

As built at `dea746a49`.

### Commits and log checkpoints

1. A commit is one write (`O_DIRECT` where available) and one `fdatasync` of the log. An entry or certificate that the current
   log file has already is written as its digest, so a payload is logged once, however often its link is locked.
2. The votes that waited for the sync leave. Every read that starts from then on sees the deliveries: the first one, or
   else a goroutine beside the next commit, appends them to the archive and the indexes in memory.
3. When the log file is about three quarters full, the node passes all its locks in one commit, which writes
   only their digests. The next commit goes to the other file.
4. A background *log checkpoint* syncs the archive, the rows, a new index run and the lock snapshot, then
   the manifest. That frees the old log file.

Recovery reads the manifest, replays the snapshot and at most two log files, and writes a new
log checkpoint before it accepts a commit. It never appends to an old log. Its time and memory do not depend on the size of the history.

A lock is a link with its echo certificate. A later lock of the same link replaces the certificate, and one of another link also removes the locks above it.
Locks stay in the log and the snapshot, so their size levels off. The archive takes only a certificate that proves a delivery, never an echo certificate.

### Cursors

A cursor or page token holds a position in the node's delivery order and a 64-bit hash of the order
before it, which each start salts anew. A cursor also lists the sequences that it skips beyond the position: those of `after=`, and of links that a read has taken early, since they are stored behind later ones. It survives restarts, crashes, repairs and index rebuilds. It is refused, and never resumes with a gap,
when the order before it has changed:

- the directory was deleted, or restored from a copy older than the cursor;
- a log frame was lost before its log checkpoint, so its deliveries arrived again later;
- several links lost their record, their row and their index entry, so their order is unknown. This affects the cursors from the first of them to the last.

### Failures

| Failure | Result |
| --- | --- |
| Crash or power loss | Every commit that returned survives. A torn last frame is dropped. |
| Failed write or sync | The store is read-only until it recovers from synced data. The node retries every second, then rejoins. |
| Full disk | The same, also after a restart or a roster change. Reads keep working, and only [retention](../docs/storage.md#retention) deletes bulletins. |
| Read-only file system | The same. A node that starts on one serves reads without `LOCK`, and takes the lock before its first write. |
| Start on an unwritable disk, with a last log frame that may not be synced | Reads omit that frame's deliveries until the node can write. A stream whose cursor is among them waits. |
| Unreadable sector in a manifest, log or snapshot | It is reported, and handled as damage. If that leaves no copy of the manifest, the node does not start. |
| Damage within one stripe of a log frame | Corrected. A stripe is 512 bytes, or 1/64 of a frame above 32 KiB. |
| Wider damage to a log frame, or to its size or marker field | The frame is skipped and reported. Later frames are applied where they do not depend on it. The node recovers the rest as after a restore. |
| Damaged or unreadable archive record | Reads of the affected links fail with `storage_unavailable`, and streams stop before them, until the node has fetched them from a peer. |
| Missing or truncated `archive-N` | The status reports it at once. The node recovers as after a failed write, and rebuilds the index. That lists the lost links, which it fetches. |
| The manifest disappears, or an earlier copy replaces it, while the node runs | The store stops writing and serves its open files, until the files return or the node restarts. A deleted `older-*` is fetched again without a restart. |
| Damaged or missing row or index file | Reads that need it fail in the same way while the index is rebuilt in the background. Commits continue. The rebuild waits while `archive_dir` is not mounted. It restores a row from an archive file only if predecessor digests lead to that link from the sender's head, a local link or an intact row. While a link on that path is unreadable, reads of the earlier links with damaged rows fail. If both files lack the same links, publishes with an id and all reads of earlier links fail until it ends. |
| All four manifest copies damaged | The files move to `damaged-N/` and the node starts empty. Delete that directory once it has caught up. |

### Limits

- The scrub reads the links in `data_dir` for 10 ms of each second, through the page cache, so a pass over a large history takes days, and longer on a [busy host](../docs/overload.md#busy-hosts). Until it or a read meets
  damage, the fault margin does not count it. A full `quorate export` reads every link with its certificates.
- A read needs neither the start nor the signature of a file in `archive_dir`. Damage there fails `quorate verify`, but the node finds it only when it checks that file: one random file a minute.
- If a power loss within about 1 s of the last commit also damages its log frame, that looks like a torn write and is not reported. The node refetches its deliveries.
- A node that was away or restored from a backup fetches all that it missed. To skip a long gap, empty its `data_dir`.
- A node reads no checkpoint back from `archive_dir`. Those within a day last only while some member keeps its disk, so a proven export may grow to whole UTC days.
- A merge needs free space for a second copy of the runs that it merges. Without it the merge is retried, and commits continue.
