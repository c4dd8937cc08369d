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
