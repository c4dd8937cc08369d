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
