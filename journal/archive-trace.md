# Which links of an archive a restored store takes

## The problem

After a restore of the whole group, `archive_dir` may have the only copy of a link. The first import had three rules: it skipped three-phase epochs, which can have two
certified branches (K252); it traced whole files from the closing in epochs with retired keys; and it asked the peers in all others. The trace lost links in three ways (K253),
with two replaced keys of four and 29 sequences of one sender:

| Case | Declared lost | Cause |
| --- | --- | --- |
| A later file with only another sender's links is missing. | 24 to 28, in 6 of 6 runs | The trace passed from file to file by the sum of all heights. |
| The files end at height 25, and a peer's backup has 21 to 30. | 14 to 18, in 6 of 6 runs | Links that a peer proves started no trace. |
| Another store's files have forged links without a certificate. | 6 to 8, in 4 of 6 runs | The import advanced its tips before any proof. |

## The rule

A store takes exactly the ancestors of *anchors*, sender by sender. The closing's heads and its own heads are anchors. Then, from the newest file to the oldest, the last links
of a file become anchors unless something contradicts them: the peers, an anchor at one of the file's heights, a contradicted ancestor, or a later link of another incarnation
at a lower height. With retired keys, a peer must also prove them. The import then takes the lowest traced link of each sender next, whichever file has it.

## Options

| Option for three-phase epochs | Why not |
| --- | --- |
| Take only what leads to the closing. | It loses every file between a missing one and the unarchived end, in all groups, although few have ever been restored under an earlier release. |
| Tell branches apart by the incarnation's number. | It is a counter, so a discarded branch with more restarts has the higher one. |
| Compare a link's own stamp with the later incarnation's. | It refused true files in 3 of 12 runs of a test, whose generator backdates stamps by up to 60 s. The file's latest stamp or round is used. |

If all links that would contradict a discarded branch are lost too, no node can tell it from a history without that restore. A backup of `data_dir` has the same limit.

## What the new tests found

- Ordinals say nothing about another store's file: it can end below the link count and have links above the heads. The ranges in its manifest decide now.
- EIO while listing or reading counted as damage, although a network file system returns it during an outage. The import now waits on every error of the file system.
- An import dropped the links of a run whose certificate only a peer had. It now commits them last, as an adoption does.
- A wrong guess: the import measured its progress on the writer that it had started with. A commit across a hole replaces that, so the node kept its old heads.
- An import dropped the uncertified links below a hole, although a backup had the rest of their run. It now commits them before it crosses the hole.
  Only deleting the rule that dropped them was a wrong guess: one commit cannot cross a hole above an uncertified link, so the node retried forever.
- Selecting the next file scanned all chains of all pending files, which is quadratic in the files. Each sender now has a queue in the order of its heights.

## Runs across files

A file proves its last links with trailing links that have no payload, but a store supplies a link only with the whole run up to a certificate.
If the file with that certificate is lost, and no backup has its links, the earlier links of the run are declared lost too.

In two harness runs on an overloaded host with periods of 1 s (7 nodes at 1,000 bulletins/s, and 4 at 300), none of 213 files ended inside a run.
But 66% and 24% of their links had no certificate. The size limit ended a file at any link, so about that share of the files of 64 MiB should end inside a run. That was not measured.

The period and the size limit now end a file only where each chain has a certificate. A run still spans two files at the end of a directory of 2^24 links,
where overlapping runs exceed 7 MiB, beside a gap that a node has refilled, after a review has removed a certificate, and in files of earlier releases.
Closing those cases needs stored links without payloads, which every read, proof and fetch would have to handle.
The cost: two copies of a history with different certificates can have other bounds, so a backup that merges them has some records twice.

## When a member's list of missing links is final

A recovery declares the links lost that all members list. On starved hosts, two races followed an import into a closed epoch (K254). Four processes on two cores each met one or both.

- During a rebuild of the index the list omitted holes, which then stayed undeclared. It now has every link, and counts as provisional.
- A member with the first links of a run and a peer with the rest both listed the first ones. The list is now provisional until no peer offers the next link of such a run.

Four such processes then passed. With retired keys, a trace also took a silent peer for one without a proof. A node that is not live now waits for each member outside `restore_without`.
