# F318: a node keeps a successor that its `roster_file` no longer has

**Found by** a model-run tester of [F313's fix](bug-F313-installed-moves-of-unchanged-members.md). Four nodes had started with a successor that had wrong addresses, and their firms then restored the current roster.
`apply` refused the corrected successor, and blamed addresses in each `roster_file` that those files did not have.

Reading the cause gave a worse case, which also showed on four processes. The firms replaced the file by another successor, and the corrected first one was applied.
The check passed, the nodes dialed the wrong addresses of their start, and the group stopped. A restart did not end that.

**Cause.** A node kept the successor of its start unless the present file replaced it. A file without a later epoch never did.
Another successor did so for the host report, but not at the change, where it contradicts the adopted one.

**Fix.** Whenever a member reads a valid `roster_file` again, it first discards a successor that the file lacks, as a restart would. It is then like a member that has not installed that successor.
Adopted epochs, and the addresses in use, do not change.

**Option not taken.** A message that advises a restart would have left the stop.

**Tests.** `replaced_successor_test.go` in `config`. `TestMemberDiscardsASuccessorThatItsRosterFileNoLongerHas` fails without the fix.
On four processes, both cases now adopt the successor and publish, also after a restart. Each ran once before the fix and once after.

**Cost.** A firm that removes a successor from its `roster_file` also gives up that copy's reviewed addresses.

**Limit.** A node whose file is unreadable or invalid keeps its successor, and `apply` checks its addresses.
The second case remained for a node that waits for its epoch: see [F326](bug-F326-waiting-node-keeps-a-replaced-successor.md).
