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
| Ids | The node skips only own links stamped more than 25 hours ago, found by a galloping search | Asking the peers for each id would put a quorum round trip into every publish. |
| Default for the older history | Fetch it | If every member were wiped in turn without it, the group would lose its history with no fault of anyone. |

4 nodes, with 5 million bulletins of two years ago (1.6 GB) at three of them. `go -C bench run ./cmd/history --bulletins 5000000 --dir DIR` made the data, and a script emptied and started the fourth:

| Setting | Until ready | Until it has everything | Peak RSS |
| --- | --- | --- | --- |
| `catch_up_limit = 0`, as before | 61 s | 61 s | 157 MiB |
| Default | 2.2 s | 153 s | 132 MiB |
| `fetch_history = false`, twice | 2.2 s, 2.2 s | | 29 MiB |

The 2 s are the wait before any rejoin. The background fetch is slower on purpose: it pauses as long as it works.

## What is not solved

- **The minute does not hold for a busy sender.** It fetches its own last 25 hours before it votes. At the 80,000 bulletins a second above, 20 million own bulletins take four minutes, by
  calculation, and longer at 61 members, where one sender's links share no certificates. Voting could start first, with only publishes waiting; that needs a second gap in one chain.
- A node with a non-empty store that is far behind does not skip.
- The rows and the index grow for ever, and their rebuild reads all files.
- In the history benchmark's first run the empty node took 75 s, as before. It started with its peers, before any of them had stored a checkpoint, which a history written offline lacks.

## A fault that the new random test found

With retention on, one of eight runs got 503 `storage_unavailable`, "context canceled", for a stored record. Retention was not the cause: a read that waited for its time slice during SIGTERM
was reported as a fault of the disk. Such a request now loses its connection.

A wipe late in a harness run (`scenarios/late-wipe.toml`) showed two more things. The checker took "ready" to mean that a wiped node has all its old records again, so it now
waits for `unfetched_count` to be 0. And by reading: a stream that was behind the fetch said `live`, although it could not reach the present.
