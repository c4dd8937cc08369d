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

The first variant took 16 µs of processor time a bulletin: a fifth for signatures, a quarter for the bulletins' hashes and records, and a quarter for the index. Each file is decoded twice, by the verifier and for the index.
The target of a million bulletins a second is not reached.

**Wrong guess.** The cache of a file's segment offsets created the new subdirectory without a sync, and the reference then found it present. A power loss lost the references of adopted links. The crash test found it.

## Why the rows and the index still stay in `data_dir`

Moving them into sealed files of `archive_dir` was designed and not built. These depend on it:

- A lost `archive_dir` is refilled from the peers in the order of the rows. Without them that order is gone, so the store would need to start again below a base, and its cursors would end.
- A rebuild writes the whole index locally, and a repair overwrites rows. Both must become work on one segment.
- Lookups by height, sequence and time visit every run, oldest first. They need a catalog, which could be each sealed run's last entry per term, kept in a local run with the member's own ids.
- `latest_per_key` and topic prefixes merge all runs in each step, and cursors are checked against a row. Today they work while `archive_dir` is not mounted.
