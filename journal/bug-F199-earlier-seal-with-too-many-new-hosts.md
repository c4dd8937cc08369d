# F199: a seal of the second release in which too many hosts leave

**Found by** the model that fixed [F195](bug-F195-seal-without-key-statements.md), as its remainder. It was shown in a package test only.

**How it shows.** The second release accepted a successor in which more than `q-f-1` hosts leave. If the group upgrades while at most `f` members are sealed for one, those members publish nothing
and their rejoin answers do not count. With `f` others down, nobody rejoins. Nothing is lost.

**Cause.** No key statements exist, so the report is exactly that of the faulty member in [F53](bug-F53-hosts-replaced-at-once.md).

**Why it stays.** The others cannot follow it without F53, which is worse: one liar stops the group at any time. They cannot count the answer without the report, and the member cannot drop its seal,
for the reasons in F195's table.

**How an operator ends it.** The sealed node logs the members whose statements it lacks. If their hosts do stay, append the new keys to `node_key_file` there.
Otherwise run a quorum of other members and apply another successor at one of them. The sealed node follows that closing.

**Test.** `TestGroupReplacesASuccessorOfAnEarlierReleaseInWhichTooManyHostsLeave` in `node` expects the failure, and then requires that another successor ends it.

**Closed** by the [upgrade to two phases](two-phase-closing.md): all members are then sealed, so the rejoin answers count, and the sealed member follows the self-successor.
