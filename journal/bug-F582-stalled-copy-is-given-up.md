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

**Limit.** A copy that writes out of order under the final name, and then stalls for over 10 s, has the bytes and the times of a damaged file.

## F522: the newest file and its index are missing

**Cause.** The search for a damaged link expected files only up to the last name, although the backup's manifest counts the links that retention has copied.

**Fix.** It now expects a file for each of those links. **Cost.** None.

**Open.** If the file is newer than every `data_dir`, the remaining bytes are those of the group before that period, which must recover without an operator.
Asking the operator to confirm the end of each archive would add a step to every restore, and the operator has no better record than the node.

**Tests.** `incomplete_file_test.go`, where `TestImportWaitsForAMissingNewestFileWithoutAnIndex` is expected to fail. The tests that gave up a file now use the new name, with the same checks.
