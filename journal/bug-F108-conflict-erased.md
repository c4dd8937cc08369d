# F108: a roster change or a restart erases a history conflict

**Found by** a model-run tester of the [F3 fix](bug-F3-restore-from-backups-of-different-ages.md). A member that a restore had left out reported `history_conflict` and answered 503.
After a roster change it served its own branch again, and gave it to a member that replaced its disk, which then served it too. At four members that stopped the group.
Without any change, an export of the list `sender=alder,birch` returned the forked bulletins.

**Cause.** The comparison belonged to one epoch's node, and looked only at the current epoch. A closing reveals a fork only in a chain that reaches its height.
The refusal compared the whole list of senders with one name.

**Fix.**

1. Nodes compare every chain that no closing has decided: those of the current epoch, and those of a closed one that end below its closing's head.
   So a member that returns only after the change is found too.
2. A chain that the closing contradicts is a confirmed conflict without any peer. Before, streams skipped it silently and peers could fetch it.
   A chain that reaches the closing's head has no conflict, whatever peers say.
3. The senders with a confirmed conflict pass to the next epoch's node, and are stored in the file `conflicts`. After a start, every peer counts as contradicting until it has replied.
   An unreadable file stands for all senders.
4. The refusal splits the list.

**Can a liar block anything?** No. A stored conflict ends once all but `f` peers have replied without a contradiction.

**Options.**

| Option | Why not |
| --- | --- |
| A confirmed conflict lasts for good | One member that was left out and `f` liars would make every correct node discard its disk. |
| Store the contradicting peers | A roster change can remove them or raise `f`, and the conflict would lapse until the new members have replied. |
| Deliver a closed epoch's links only once they reach the closing's head | A node would hold a whole epoch in memory, and a group that has lost an epoch's end could never continue. |

**The first return.** A member that returned for the first time still served and supplied its branch until the rotation had reached `f+1` peers: by calculation 0.3 s at 4 members and 5 s at 61.
A client that polled a restarted member of four got the wrong record 475 times. Now a process that starts with links asks all peers at once, and its reads and supplies wait until `q-1` agree or the conflict is confirmed.
The same client then got only 503. Waiting for the replies without a limit would end the promise that a node serves its disk without a quorum. So the wait ends at once if at most `f` addresses answer,
and otherwise 3 s after `f+1` peers have connected. Liars cannot prolong it while `q-1` honest peers run. It costs one query and reply for each peer and undecided epoch at a start.

**What no rule can do.** Take two runs in which a member restarts and no reply reaches it. In one it is cut off from an intact group, and promise 5 makes it serve its records. In the other the group has been restored without it.
Its disk and its messages are the same, so it serves its branch in the second too, until it connects. `TestLeftOutMemberServesItsDiskWhileItIsCutOff` tests that bound.
Only the runbook's empty `data_dir` for a member in `restore_without` prevents that. The same holds for a member whose key a successor has removed, since no peer talks to it.

**Tests.** `TestMemberThatTheRestoreLeftOutNeverServesItsBranch`, `TestFirstComparisonEndsWithoutReplies` and, in `internal/api`, `TestReadWaitsForTheFirstComparison`.
`TestConflictOutlastsARestartAndItsEpoch` and `TestConflictOfAClosedEpochIsFound` in `internal/node`, `TestClosingDecidesOnlyTheChainsThatReachItsHeight` in `internal/history`,
and the list in `TestConfirmedConflictStopsOnlyItsSender`.

**Cost.** One small file, only at a node that has had a conflict. The number of messages is the same: the undecided epochs take turns.
