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
