# F326: a node in `epoch_pending` keeps a successor that another has replaced

**Found by** reading [F318's fix](bug-F318-node-keeps-a-replaced-successor.md), and then shown on eight processes. Four added members started with a copy of the successor that had wrong addresses.
Their firms installed another successor without a restart, and the corrected first one was applied. The check passed, and the group stopped. A restart did not end that.

**Cause.** A waiting node reported the addresses of the installed successor, but used those of its start at the change.

**Fix.** It discards the successor of its start if `roster_file` has another, as a member does. So it keeps only the successor that it reports.

**Refuted.** A member or a waiting node with an invalid file, and a waiting node whose file has no successor, still keep theirs. They also report it.
On processes, `apply` refused in all three cases, and succeeded once the correct successor was installed.

**Test.** `TestIdleNodeDiscardsASuccessorThatAnotherHasReplaced` in `config` fails without the fix. The eight processes stopped in the one run before the fix, and published in both runs after it.

**Cost.** As in F318, a firm that replaces a successor gives up that copy's reviewed addresses.
