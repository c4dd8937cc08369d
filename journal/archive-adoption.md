# Adoption of an archive

**Problem.** A node that had lost `data_dir` fetched its whole history again, and wrote a second copy beside its intact `archive_dir`.

**What makes it simple.** The ordinal of a link is the sum of all senders' heights before it. So a file of any earlier store fits wherever its links extend the heads, and a new store can take that order.

| How the new store gets the file | Result |
| --- | --- |
| Rename it into the new subdirectory | Not built. Every backup copies the archive again, a write-once volume refuses it, and it would take the files of a running member that shares the directory. |
| Hard link | Not built. Backups duplicate it, and many network file systems have none. |
| Take over the old subdirectory | Not built. After two losses the history is spread over several. |
| An empty file whose name refers to it | Built. Listing, repair and revision treat it as any file, and nothing is written to the old subdirectory. |

**Gaps.** Committing the fetched links of a gap would put local links between moved ones, and retention cannot copy them if the gap ends within a run. So the node writes them straight to a period file, and adopts that.

**Speed,** for 10 million bulletins of 100 bytes on a shared 32-thread host, at a load average of 60 to 570:

| Variant | Time | Peak RSS |
| --- | --- | --- |
| Four files at once, within the node's four threads | 47 s | 286 MiB |
| Eight files, each verified on all cores, without the thread limit | 30 s | 1,406 MiB |
| Twelve files, each verified on one core, and no records built by the verifier | 15, 23 and 38 s | 764 MiB |
| Five files, whose index entries are written in bounded runs, waiting for the merges | 18, 42 and 65 s | 178, 238 and 592 MiB |

The first variant took 16 µs of processor time a bulletin: a fifth for signatures, a quarter for the bulletins' hashes and records, and a quarter for the index. Each file is decoded twice, by the verifier and for the index.
The target of a million bulletins a second is not reached.

**Wrong guess.** The cache of a file's segment offsets created the new subdirectory without a sync, and the reference then found it present. A power loss lost the references of adopted links. The crash test found it.

## An archive with the only copy

A recovery declares lost what every member lists as missing, and the lists ignored `archive_dir`. Each case has a test in `internal/node/archive_restore_test.go`.

| Case | Result before | Now |
| --- | --- | --- |
| A closed epoch above `catch_up_limit` | The store waited for peers' links to start at, and the whole epoch was lost. | The first status of a recovery starts the adoption of everything. |
| Skipped links | Only a live node adopted them. | The same. |
| A slow member | `f+1` others sealed it, and it listed what it had not reached. | Its status says that it searches. A loss needs final lists, so it delays nothing if another member has the links. |
| A failed or slow read, or an unanswered comparison | The file was refused for good. | A marked restore or a recovery repeats the read, and every node the comparison. |
| Files above a lost one, or newer than `data_dir` | They did not fit, and were ignored. | Their links are committed like a peer's, across holes. Adopting them would need the order of the hole's links. |
| A subdirectory that cannot be listed, or an unmounted `archive_dir` beside a backup that has links | It counted as empty, and its links were given up. | The import fails, and is repeated (`internal/store/adoption_import_test.go`). |
| An import that an error interrupts | The next one skipped the previous file, whose last run still waited for its certificate. Those links became holes. | Files count as imported only once all are. An import also reads the last file below the link count. |
| The last file ends inside a run | No peer accepted that head, and the recovery never began. | It counts as damaged. Committing the file's further links was a wrong guess: they have no payload. |

The links of an epoch with too many retired keys first needed a peer's trace, which no peer of a restored group has. `combined.toml` found three intact archives given up, after two replaced keys of four.
The store now follows the predecessor digests through its own files, from the closing's heads, and imports those that they reach. That lost some provable links, and [another rule](archive-trace.md) has replaced it.
Leaving the epochs under adoption out of the list needs no new field, but true losses then stay undeclared, and their senders' ids refused.

## Why the rows and the index still stay in `data_dir`

Moving them into sealed files of `archive_dir` was designed and not built. These depend on it:

- A lost `archive_dir` is refilled from the peers in the order of the rows. Without them that order is gone, so the store would need to start again below a base, and its cursors would end.
- A rebuild writes the whole index locally, and a repair overwrites rows. Both must become work on one segment.
- Lookups by height, sequence and time visit every run, oldest first. They need a catalog, which could be each sealed run's last entry per term, kept in a local run with the member's own ids.
- `latest_per_key` and topic prefixes merge all runs in each step, and cursors are checked against a row. Today they work while `archive_dir` is not mounted.

## Rules and limits in detail

As built at `dea746a49`.

### Adoption

A node that has lost `data_dir` takes its history from `archive_dir`. **Mount that before the start:** the adoption of an epoch ends once the node has stored a peer's link in its place.

1. It verifies each file of the epoch's earlier subdirectories as an auditor would, up to five at a time, with two cores each. The links must extend its chains, and its peers must not contradict the last ones.
2. It derives the rows and the index. It copies the links into `data_dir` only if they are younger than `local_retention`, or that is not set.
3. It puts an empty file `NAME@SUBDIRECTORY` into its own subdirectory, in place of a second copy. **Keep the earlier subdirectories.** It never writes to them, and fetches a file that disappears.

After a [start from a checkpoint](../docs/storage.md#a-start-from-a-checkpoint), that runs while the node is live, and needs `fetch_history`. The node then fetches the links of a missing, damaged or forged file, and continues with the next one.
Otherwise it precedes the rejoin, and ends at such a file. Either ends at links that are declared lost. A crash repeats at most five files. The node's earlier cursors stay invalid. [Performance](../docs/performance.md#history-size) has the speed.

After a restore, the files may have the only copy. So a node with that mark in `ORIGIN`, or in a recovery, waits for an `archive_dir` that it cannot read, and no link is declared lost until it has adopted every epoch.
It also copies into `data_dir` the links of files that follow a lost one, or that are newer than its backup. It takes the ancestors of the closing's heads, and of each file's last links
unless its peers or a later file contradict those. If the epoch's replaced keys and `f` members are a quorum, a peer must prove such last links.
If the last file ends before a link's certificate, and no peer has the next links, that link is lost too.
