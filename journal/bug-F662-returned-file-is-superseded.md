# F662: a node supersedes an archive file that its operator has just put back

Found by a tester, on real processes, in 1 of 70 restores with random faults of the only archive. Five runs with fixed delays did not meet the race, and a test of the store repeats it.

**How it showed.** A restored node waited for its missing archive files, and the operator copied them back. The node then wrote the links 1 to 6 again, and moved the intact file of the links 0 to 6 to `superseded/`.
The group waited for link 0 as for a missing file, also after a restart. The runbook's next step would give it up, unless another directory has it.

**Cause.** `fillGap` determines its gap once, and then waits for the peers' links. `WriteFile` lists the directory later, and supersedes each overlapping file that the caller has not named.
A file that had returned in between was not named, although the new file had only a part of its links.

**Fix.** A file that fills a gap supersedes only files of which it has all ordinals. Overlapping intact files are already an ordinary state, since a backup only gains files.

| Option | Why not |
| --- | --- |
| List the gap again before each write | It shortens the race, and costs a listing. |
| Never supersede a partly overlapped file | The copy of a new period must replace the files of a discarded delivery order. |

**Test.** `TestRefillKeepsAFileThatHasReturnedMeanwhile`.
