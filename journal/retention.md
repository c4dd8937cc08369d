# Retention, and the start from a checkpoint

## The problem

A node at 100 million bulletins a day grew by about 88 GB a day, and none of it could be moved. A wiped node voted only after it had fetched everything,
which is weeks for seven years. Figures here are from one 32-thread AMD EPYC at a load average of 60 to 150, so they are noisy, and each is one run.

## What moves

| Option | Why not |
| --- | --- |
| Move the raw segments | Their checksums depend on a secret in the manifest, so after a wipe nobody could read them, and an auditor never could. |
| Cut the store at a base, and answer older requests with a file's name | Every search without `from_time` would be partial or refused, old cursors would end, and ids would need a second index. |
| Move whole volumes with their own indexes | It bounds the local disk fully. But every search and id check would visit each volume, and the format would need a third verifier. |
| **Move the records as exports, and keep the rows and the index** | Chosen. Reads change in two functions, and both verifiers already read the files. It leaves 2 to 6% local, for good. |

- **An export could not hold every link.** It starts with a batch and ends at the first certificate, but a peer's catch-up needs the opening entries between. One manifest flag lifts that.
- **Nobody signs the files.** I first had the node sign them. After a key change it could then neither finish nor restore the files of the previous epoch. The evidence needs no exporter.
- **A cut, not a hole.** Punching holes would work on the old 64 GiB segments, but a copy of the directory fills them again. The archive instead skips to the next segment at each period, and forgets its shared
  certificates, so whole files are deleted. Offsets are virtual, and the history from before the setting is one long period.
- **The file's name has its ordinals**, so no catalog can be lost. A restore from a backup can give the same ordinals another order: each read compares the link with its row, and a mismatch counts as damage.
- **An index beside each file.** Without it, the first read of a file scans 64 MiB, and a peer that asks for a quiet sender's old links would make the node scan one file for each. A read of a moved
  record now costs 4 ms of processor time, and one reply decodes at most about eight segments.
- **Loss is found without a read.** The first version waited for one, which is how a moved file had gone unreported in the first release. The price is that files cannot be moved away on purpose: the node fetches them again.

docs/storage.md has the sizes. The 3,000-a-second run was overloaded and refused 6% of its load, so its blocks were large and its evidence small.

## Starting without the history

Any link with a certificate is a valid head. The checkpoint adds that the peers have delivered it, that a liar cannot offer an old one instead, and a time that bounds what is skipped.

| Question | Choice | Reason |
| --- | --- | --- |
| When to skip | Only with an empty store, before the engine starts | Skipping after a slow catch-up has begun would discard bulletins that were streamed. A crash repeats the decision. The survey overlaps the wait before a rejoin. |
| Where the older links go | A second, ordinary store, under reserved ordinals | The number of skipped links is the sum of the heights. Filling the same store would need index runs and rebuilds out of order. The second one reuses the log, repair and retention, and cursors stay valid. |
| Its last links may lack a certificate | They wait until the end, and are stored with the links above them | Those duplicates lie above the reserved ordinals, where no read looks. |
| Ids | At first, the node fetched its own links of the last 25 hours | See below. |
| Default for the older history | Fetch it | If every member were wiped in turn without it, the group would lose its history with no fault of anyone. |

4 nodes, with 5 million bulletins of two years ago (1.6 GB) at three of them. `go -C bench run ./cmd/history --bulletins 5000000 --dir DIR` made the data, and a script emptied and started the fourth:

| Setting | Until ready | Until it has everything | Peak RSS |
| --- | --- | --- | --- |
| `catch_up_limit = 0`, as before | 61 s | 61 s | 157 MiB |
| Default | 2.2 s | 153 s | 132 MiB |
| `fetch_history = false`, twice | 2.2 s, 2.2 s | | 29 MiB |

The 2 s are the wait before any rejoin. The background fetch is slower on purpose: it pauses as long as it works.

## The ids of a busy sender

Fetching its own last 25 hours took a wiped node time in proportion to its traffic. The busiest of 61 senders has 21 million bulletins a day, in links that share no certificates: by calculation, hours.

| Option | Why not |
| --- | --- |
| Vote first, and let only publishes with an id wait | The member still cannot publish for hours. |
| Fetch hashes of the ids, on which `f+1` peers agree | About 200 MB, and 21 peers must each read 12 GB. It still grows with the traffic. |
| Let one peer answer, with a proof | A proof shows that an id is used, and never that it is new. |
| **Ask all peers about each id, and accept `f+1` equal answers** | Chosen. Peers already index every sender's ids. The start no longer depends on the traffic, and the search for the 25-hour boundary is gone. |

An answer has the record's sequence, interval and digest, so the node compares a retry with it and fetches nothing. It asks all peers, because with a sample a silent liar costs a timeout.
I had rejected this for putting a round trip into every publish. It does so only until the links are fetched or 25 hours old.

4 nodes with 5 million bulletins of the last four hours, half of them by the wiped node, at a load average of 28 to 94. The data came from `bench/cmd/history` with a recent start time.

| Measurement | Before | After |
| --- | --- | --- |
| Until ready | 28.5 s | 2.11, 2.13, 2.12 s |
| Median publish with a new id | 5.9 ms | 8.3 ms (6.5 ms without an id) |
| A batch of 10,000 new ids | 0.23 s | 1.8 s, at most 3.1 s |

The batch showed that a peer takes about 0.15 ms for an id. The budget for fetches would have given one of 61 members about 430 ids a second, so these queries have their own. A later run, with a warm cache, took 0.6 s.

`catch_up_limit` counted bulletins, which says little about time: 200,000 lone bulletins at 61 members are 900 MB with 16 million signatures, by calculation. The peers now also state whether their history
exceeds a size. Timing a trial fetch would be exact, but would double every short catch-up. Anchors were always 64 links below the checkpoint, up to 18 MB an epoch. They are now 2, and 64 only if those lack a certificate.

## Archive files and the first roster

Following the manual as an auditor, an intact file of epoch 2 was `INVALID` under the first roster. Such files now start with the rosters. The test of that found that the second
verifier refused a sender with only an opening entry in a file of a later epoch.

## What is not solved

- A node with a non-empty store that is far behind does not skip.
- The rows and the index grow for ever, and their rebuild reads all files.
- In the history benchmark's first run the empty node took 75 s, as before. It started with its peers, before any of them had stored a checkpoint, which a history written offline lacks.

## A fault that the new random test found

With retention on, one of eight runs got 503 `storage_unavailable`, "context canceled", for a stored record. Retention was not the cause: a read that waited for its time slice during SIGTERM
was reported as a fault of the disk. Such a request now loses its connection.

A wipe late in a harness run (`scenarios/late-wipe.toml`) showed two more things. The checker took "ready" to mean that a wiped node has all its old records again, so it now
waits for `unfetched_count` to be 0. And by reading: a stream that was behind the fetch said `live`, although it could not reach the present.

## Rules and limits in detail

As built at `dea746a49`.

### Retention

By default a node keeps everything in `data_dir`. After `quorate archive init /mnt/archive/quorate`, with these [settings](../docs/configuration.md#retention) it keeps 30 days there:

```toml
archive_dir = "/mnt/archive/quorate"
local_retention = "720h"
```

1. When a period ends, the node writes its links to `archive_dir`, in files of up to about 64 MiB. A file gets its name only after it
   is synced, read back and verified with all its signatures, on one core. The history from before the setting is copied too.
2. After `local_retention`, the node reads each file again, and then deletes the period's local segments. The rows and the index stay.
3. Every read, stream, cursor, id and peer's catch-up works as before. A read of a moved link decodes about 1 MiB of its file.

Retention also works on a full `data_dir`, and then copies a damaged link from the peers. If none has it, it frees the older links all the same.
A damaged row is derived in memory from its record. If that is damaged too, the node frees at most the periods before it, and keeps their certificates.
What was stored without `local_retention` leaves in steps, each once a quarter of the rest has that age.
The node then punches holes into the segment, so copy `data_dir` with a tool that keeps files sparse. A file system without holes frees only whole segments.

```
/mnt/archive/quorate/epoch-1-5be1c0de8a7f3d21/000000/2027-01-06T140000Z-9c41d07e52b3a6f8_000000412873-000000468102.export
```

A file is an unsigned export: `quorate verify --roster roster.json FILE` and the second verifier check it alone, given the roster of any epoch.
Its name has the time of its first link, a random part, and its position in this node's delivery order. A wiped node starts another
subdirectory, and [adopts](../docs/storage.md#adoption) the files of the earlier ones. The node never deletes a file: it moves a damaged or rewritten one to `superseded/`. `.index/` is a cache, and `checkpoints/` lets the archive [prove a period](../docs/auditing.md) complete.
Each write, also a repair, takes a new name, so a backup needs only the new files. If a restored backup has several files with the same links, the node keeps one that is intact, with the earliest release times of them all.
Intact files that overlap with other bounds, as after a change of `archive_period`, can both stay. Each then gets those release times.
A file that is rewritten with earlier release times gets `.r1`, `.r2` and so on after the random part, and can become several shorter ones. If a restored backup has several revisions, the node uses the highest.
If it has only earlier ones, the node notices that at its start or within about a minute, and reviews those files again.

With 4 members on one busy AMD EPYC, moving 5 million bulletins (1.6 GB) took 101 s. A moved record then took 6 ms instead of 1 ms. `quorate verify` checked a file of 63 MB in 0.5 s, and the second verifier in 50 s.

| Failure | Result |
| --- | --- |
| `archive_dir` is full or not mounted | The status has `archive_unavailable`. Nothing more is removed, and commits continue. Reads of moved links, and publishes that repeat one of their ids, get 503 `storage_unavailable`, which names the directory. |
| `archive_dir` has no space to rewrite a file with earlier release times | The status has `archive_unavailable` until the rewrite succeeds. The earlier file is served meanwhile. |
| `archive_dir` does not answer a call within 5 s | The same. Other reads wait for that time once, and a shutdown does not hang. |
| A file is damaged or missing | A read that needs it gets that error with its path, and the node writes it again from its own copy or from its peers. Without a read, it lists all subdirectories at its start and then one a second, and checks one random file a minute. |
| No peer has some of those links | The node fetches the others around them, as shorter files, and goes on asking. It probes two links of each lost period, and the next one that each asked peer names before it reports `history_unavailable`. |
| A member returns with some of them | The node then probes the ends of up to 16 gaps, and what the peers name, after every 16 lost periods. With one gap, the report ends within about two minutes. |
| `archive_dir` is lost for good | Run `quorate archive init`, and the node fills it again. So copy files to other media, and do not move them. |
| A file has other links than `data_dir`, as after a restore | Those links are never served. The node writes the matching ones that no other file has to new files, and then moves the file to `superseded/`. Until then the status has `archive_unavailable`, and the local links of its span stay. If the file is also damaged and no peer has its links, move it away. |

A node writes only into an `archive_dir` that `quorate archive init DIRECTORY` has marked, or that has archive files of its group, so it never fills an unused mount point.
A peer serves each member at most 64 MiB a second divided by the size of the group, or by 64: at 61 members, a full file takes at least a minute from one peer alone.

### A start from a checkpoint

A node with an empty `data_dir` first asks 64 random peers for their latest checkpoint, and all if one has an offer. If that has more than `catch_up_limit` bulletins, or `f+1` peers store more than 512 bytes for each (102 MB by default, with the moved files), the node fetches
only each sender's head in it. It then votes, publishes and is ready.
A closed epoch is skipped in the same way, unless the node has kept an earlier one. With `fetch_history`, the node then fetches the rest, oldest first, while it is live and for half of the time.
If retention has moved the first links above the skipped ones, that fetch finishes only while `archive_dir` is available.
A fetched bulletin is stored once no [earlier one](../docs/guarantees.md#order-across-senders) of another sender can be missing, unless that is declared lost or no connected member supplies it.
The node then lacks that sender's later bulletins of the epoch too. A search or stream of all senders stops there as for a skipped bulletin, and one with another `sender` does not.

| Request that needs a skipped bulletin | While it is fetched | With `fetch_history = false` |
| --- | --- | --- |
| Record, proof, export, search | 503 `catching_up` | 410 `not_stored` |
| Stream | Follows the fetch, with `live` false | 410 `not_stored` |
| Search with `allow_stale=true` | What the node has, with `may_be_partial` | The same |

A search or export whose `from_time` is `max_stamp_width` after both the checkpoint and the certificates of the node's first links needs none, and neither does a stream from a later position.
A proven export also needs them if its start checkpoint ends with a skipped bulletin, and precedes the node's checkpoint or those certificates.
The status has the warning `history_incomplete`, and `storage.unfetched_count`. Until the node has everything, it counts against the [fault margin](../docs/operations.md#fault-margin).

**Ids stay idempotent.** The node always fetches its own member's skipped bulletins, also with `fetch_history = false`, for which one peer that has them suffices.
Until it has all of them, and their digests lead to its later links, it asks its peers about each id, and accepts the answer that `f+1` of them give. That adds one or two round trips to a publish with an id, which gets 503 `catching_up`
if fewer than `f+1` reachable members have those bulletins. The node does not store the record that it then returns, so a read of it can still be refused.

If no member has them, publishes with a new id get 503 until a [restore of the whole group](../docs/operations.md#restore-the-whole-group), from its present data directories, declares them lost.

With 4 nodes and 5 million old bulletins on one busy AMD EPYC, an emptied node was ready after 2.2 s and had everything after 153 s. With `catch_up_limit = 0`, it took 61 s for both.
A node that had published half of them in the last four hours was ready after 2.1 s. A publish with an id then took 8 ms instead of 6, and a batch of 10,000 ids 0.6 to 1.8 s instead of 0.2.
At 61 members and 1,000 bulletins a second, 20 wiped nodes were ready within 5.4 s (`scenarios/checkpoint-start.toml`).
