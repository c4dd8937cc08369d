# K300: `restore_without` let the upgrade keep the rival of a delivered bulletin

**Found by** reasoning, after [K140](bug-K140-two-ready-entries-at-the-upgrade.md).

**Cause.** A member in `restore_without` counted as having delivered neither branch of a forked sender, so the closing kept whichever the proposer held.

**Fix of the wrong answer.** Such a member refutes nothing. If only its inventory could decide, the closing ends that sender's chain below the fork, and its successor has a sequence floor. The locks of all other senders are covered as before.
A member that holds both branches sends the second one, since a voter abandons only a fork that it has seen. The absent member exports its bulletin when it returns.

| Option | Result |
| --- | --- |
| An ordinary recovery | Not built. It drops the ready locks of honest senders too, which the absent member may have delivered. |
| No proof of a stored rival | Built. In the simulation, a holder of one branch never learned of the fork, and no ballot succeeded. |
| A closing without a head for that sender | Not built. It would keep the bulletin, but needs a second decision for a closed epoch, a store that inserts links below later epochs, and a format that the released verifiers and followers refuse. |

**Open.** The group does not serve that bulletin. Keeping it means choosing a branch without the only member that knows, or the format above.

**Cost.** In that case every sender continues above the floor, and a signed successor must be drafted again. One unstripped branch in memory for each forked sender.

**Tests.** `TestUndecidedForkAwaitsTheAbsentMemberUnlessItIsSkipped`, `TestSkippingAMemberKeepsTheOnlyReadyEntryThatItMayHaveDelivered`,
and `TestUpgradeWithoutAMemberDeliversNoRivalOfItsBulletin`, which expects the loss as a failure.

## No closing can keep that bulletin

Take four members: the faulty sender S, the honest P and Q, and X, which never returns. S has two echo certificates for one batch, so its ready entries A and B have different stamps. P has locked A, and Q has locked B.

| Run | Before the upgrade | X has served |
| --- | --- | --- |
| 1 | X gets the votes of S and P for A, and adds its own. | The bulletin with the interval of A |
| 2 | X gets the votes of S and Q for B, and adds its own. | The bulletin with the interval of B |

No message of X reaches P or Q, and S tells both runs alike. So P and Q have the same disks and messages in both. Serving A is a wrong answer in run 2, and serving B in run 1.
A closing without a head only defers the choice until X returns, and `restore_without` states that it will not. Without the setting, the group waits for X and keeps the bulletin.

Only the interval is in doubt, since honest members echo one batch for a sequence. Each voter writes the content of its branch to `unretained/`, which the marked test now checks too.

A later review found no third answer. A record with the hull of both intervals would be true in both runs, but no quorum has certified it, so no proof of it verifies, and it differs from what X has served.
