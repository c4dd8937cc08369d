# F582: a restore gives up an archive file while the operator copies it back

Found by a model-run check, on real processes.

**How it showed.** A restored group waited for a missing archive file. The operator copied it back under its name, which took 3 s.
The group declared its bulletins lost, in 4 of 4 runs: in an import, and in a search for a damaged link. A copy under another name with a rename lost nothing.

**Cause.** The waiting node reads the archive about once a second. It met the half-written file, and took that for bytes that it had found wrong.

**Fix.** `parseFile` makes every such verdict. It now returns `ErrChanging`, an unknown outcome, for a file that fails a check within 10 s of its change time.
A bucket needs no such wait, since its objects appear whole.

| Option | Why not |
| --- | --- |
| Never give up a truncated file | A copy starts with an empty file, which is also the operator's way to give one up. One damaged backup would stop a single node's restore. |
| A read lease, which fails while the file is open for writing | It needs the file's owner, and sees no writer on another host. |
| The modification time | `cp -p` sets it back at the end, which can fall between the read and the check. |
| Compare two observations on the monotonic clock | Each old, damaged file would add its own wait. |

**Cost.** One `stat` for each failed check. A restore gives up an emptied or newly copied damaged file up to 10 s later.

**Limits.** A copy that stalls for over 10 s still counts as damaged, as does one onto a file server whose clock is that far from the host's. The runbook therefore recommends a rename.

**Test.** `TestImportWaitsForAFileThatIsBeingCopied`.
