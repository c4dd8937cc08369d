# F582, F522: a restore gives up a stalled copy, or a file that only the manifest names

**Found by** model-run checks, as recorded limits of [the first fix of F582](bug-F582-copy-in-progress-is-given-up.md) and [that of F522](bug-F522-F523-missing-archive-file.md).

## F582: a copy that stalls for over 10 s

**Cause.** Only the change time told a copy from damage. An empty file was both the start of a copy and the operator's decision.

**Fix.** A file without its end counts as missing in the `Inventory`, which decides every wait for a file. It is truncated or empty, or ends in preallocated zeros.
An empty file gives a range up only under a name that no store writes, such as `lost_FIRST-END.export`, since no copy creates one. A bucket is as before, since its objects appear whole.

| Option | Why not |
| --- | --- |
| Give up no damaged file without the operator | An import precedes all contact with the peers, so one flipped bit in one of 61 archives would stop each restore. A search for a damaged link would wait for each member with a damaged copy. |
| Make the read of a truncated file unknown | A node that is restored alone would wait although its peers have the links, and so would one whose later store has repaired the file. |
| Keep the empty file of the same name as the decision | `ssh host cat FILE > FILE` stalls there, at the password prompt. |
| Remove the 10 s | They still cover a program that writes a file's end before its other bytes. |

**Cost.** A restore of the group waits for a truncated file above the backup even if a peer has its links, as for a missing one. The fourth release's step, an empty file of the same name, now leads to that wait.
The status names the step that ends it. An import reads 100 bytes of each such file twice more.

## F582: a copy that writes out of order

**How it showed.** On four real nodes, a copy wrote the end of a file under its final name, and stalled. The group declared 304 bulletins lost.

**Fix.** A file also counts as missing if `SEEK_HOLE` finds an unwritten block in it, and it fails its verification. The same script then lost none after a stall of 25 s, on ext4, with and without `fallocate`.
The check first drops the file's cached pages, since a preallocated block that a read has cached counts as data.

| Option | Why not |
| --- | --- |
| Compare `st_blocks` with the size | It misses a preallocation, and each file of a compressing file system looks sparse. |
| Look for a block of zeros | That is also the usual damage, so one bad sector in one of 61 archives would stop each restore. |

**Cost.** Two system calls for each file that a restore or a search accounts for. A damaged file that a sparse copy has given a hole now needs the operator's `lost_` file, as a truncated one does.

**Open.** If the file system reports no hole, or the program first writes zeros, two runs leave the same bytes and times:

| Run | The file | The node must |
| --- | --- | --- |
| 1 | A copy has written zeros and the end, and continues after any time. | Wait. |
| 2 | `dd conv=noerror,sync` has copied it with a bad sector, and has ended. | Go on, and take those links from its peers. |

A wait in both runs is safe, at the price of the second option above. The runbook's rename avoids run 1.
So this pair shows a cost, and no impossibility. A review, by reading, found a lower price: wait for a block of zeros only if the recovery would declare that file's links lost. Run 2 then goes on whenever a peer has them. That is not built.

**Tests.** `TestImportWaitsForACopyThatHasWrittenOnlyTheEnd`, and `TestImportWaitsForAnUnorderedCopyWithoutAHole`, which is expected to fail.

## F522: the newest file and its index are missing

**Cause.** The search for a damaged link expected files only up to the last name, although the backup's manifest counts the links that retention has copied.

**Fix.** It now expects a file for each of those links. **Cost.** None.

**Open.** If the file is newer than every `data_dir`, two runs leave the same bytes. In both, the members take backups, and one archives up to ordinal 100.

| Run | Afterwards | The restore must |
| --- | --- | --- |
| 1 | The group delivers more, and that member archives it. All disks are lost, and the archive returns without that file and its index. | Wait for the file. |
| 2 | The group delivers nothing, and all disks are lost. | End without an operator. |

No closing names those links, since their epoch is open.
A review, by reading, narrows the pair: it holds only if `checkpoints/` in the archive has no later checkpoint. One that states heights above all files would show run 1, and no restore looks for it.
Asking the operator to confirm the end of each archive would add a step to every restore, and the operator has no better record than the node.

**Tests.** `incomplete_file_test.go`, where `TestImportWaitsForAMissingNewestFileWithoutAnIndex` is expected to fail. The tests that gave up a file now use the new name, with the same checks.
