# F244: members that were emptied after a gap between backups lacked part of the later side

**Found by** a model-run tester, who followed "Keep both sides of the gap", the procedure of F223.

**How it showed.** In 6 of 6 runs on four processes, one or all three emptied members lacked 9 or 11 confirmed bulletins that the newest backup had. With a closed epoch, retries of such ids got 503.
Only the member with the gap had them, so the replacement of its disk would have lost them. In one of the tester's runs an emptied member also stayed unready.

**Cause.** An empty store starts at the latest checkpoint or at a closing, and then fetches the skipped links oldest first. That fetch ends at the gap, so it never gets the links between the gap and its start.
By reading, the start also depended on chance: the survey ends with `q-1` answers, which need not include the newest backup, and a history below `catch_up_limit` is not skipped at all.

**Fix.** With `restore_from = "NAME"`, an empty node asks that member for the heights that it has skipped in each epoch, and starts there. Everything above comes by the ordinary catch-up, before the node is ready.
The statement proves nothing: each first link needs a confirmation, or a certificate at or below the closing's head. The procedure now sets it.

**First attempt.** It applied the setting only if all earlier stores were empty at the process's start, as for a checkpoint. With repeated kills, 4 of 4 runs with two closed epochs left a member unready:
it had started the first, and then fetched the second from its first link. The setting now applies to each closed epoch with an empty store. 6 of 6 such runs then passed.

| Option | Why not |
| --- | --- |
| Start at the lowest height that any peer offers, without a setting | A faulty peer could supply the first links and withhold the next, and the store could never leave that start. Only an operator knows that the group has a gap. |
| Fetch skipped links on both sides of a gap | It needs a third store, or an older store with a base of its own. Not tried. |

**Tests.** `TestEmptyNodeGetsBothSidesOfAGap`, `TestEmptyNodeGetsBothSidesOfAGapInAClosedEpoch` and `TestRestartBetweenTwoEpochsKeepsTheStartOfRestoreFrom` in `node`.
On four processes, all members had all bulletins of both sides in 6 of 6 runs: with the gap in an open or a closed epoch or across a closing, with an outdated `roster_file`, and with a late start of the named member.
They still had them after the disk of the member with the gap was replaced too. Without the setting, the emptied members lacked 54 to 56 bulletins in 2 of 2 runs.

**Cost.** One setting and one peer message. A node with the setting and an empty disk waits for the named member, and is ready only after it has fetched the whole later side.
A group with a gap needs the setting at each later start with an empty disk.
