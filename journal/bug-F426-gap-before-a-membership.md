# F426: the loss of a member whose admission a restore undid was hidden

**Found** by a model-run check. A firm joined after the backups, published, and was added again after the restore. Its confirmed id was `dropped`, a search of it was complete, and its stream passed the gap silently.

**Cause.** Five readers took a gap before a membership for sequences that nobody had issued, since the recovery's other gaps report the loss. A read of one sender sees none of those.
Such a gap also took its time bounds from the epoch before the admission, in which the sender has no chain.

**Fix.** `evidence.Gap.IsLossFor` is the one predicate: the gap is a loss for a read that names the sender, and for a stream whose position lies inside it. It ends at the recovery's closing, so a later `from_time` excludes it.
To report it to every reader would stop all subscribers at each later addition of a member.

**Cost.** No node can tell a new member from a returning one. A subscription to one sender that joined after any restore gets one loss error, unless it starts from now or with a later `from_time`.

A former member whose *return* the restore undid is [F561](bug-F561-gap-of-a-former-member.md).

**Tests.** `TestGapBeforeAMembershipIsALossForReadersOfThatSender`, `TestMemberThatJoinsAfterARecoveryCausesNoLoss`.
