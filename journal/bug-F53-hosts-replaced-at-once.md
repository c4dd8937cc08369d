# F53: new hosts for a quorum of firms block the group

**Found by** an independent model-run check. `apply` accepted a successor that gave three of four firms a new key on a new host. The new hosts never learned of the closing.

**Cause.** The limit on removed members did not count replaced hosts, although those stop serving too. A waiting node asked only the successor's addresses.

**Fix.** `apply` refuses if more than `q-f-1` hosts leave, so an honest voter of the closing stays. The `f+1` staying holders of F6 are not enough: all honest ones may lack the last links.
A waiting node also asks the former hosts.

**Option not taken.** Letting retired hosts serve the closed epoch needs a second kind of connection, for a change that can be made in steps.

**Test.** `TestHostsLeaveOnlyIfAnHonestHolderStays` in `node`.

**Cost.** Moving all hosts of a group takes at least four changes.

## A faulty member skipped the check

**How it showed.** Once a quorum of firms had signed such a successor, a faulty member could send it as its report. Every member sealed, and the new hosts needed copies of the old hosts' `data_dir`.

**Wrong guess.** That the voters cannot repeat the check, since who stays depends on each one's probes. The result of a probe can be signed.

**Fix.** A host that holds its next key signs that with its current key, in its answer to the probe of `apply`. A report carries those statements. A member seals, or prepares a proposal,
only if the members with an unchanged key or a statement leave at most `q-f-1` others. That depends only on the report, so one that seals an honest member seals all. Nothing is unsealed,
and no rule of a ballot changes: in the model, such a successor is never offered.

A seal that an earlier release stored has no statements. A member therefore also takes the successor that it has itself, that `f+1` members report, or that has a prepare certificate.

| Option not taken | Why |
| --- | --- |
| Retired hosts serve the closed epoch | Id lookups, release times and the survey of lost links all assume an honest holder among the current members. With every host replaced, the group would record a loss. |
| `f+1` members repeat all checks of `apply`, and sign that | They would probe addresses that a faulty member chose, and `accept-history-loss` is at one node. |

**Tests.** `TestGroupContinuesAfterAnUncheckedSuccessor` in `node` and `TestMemberSealsOnlyIfEnoughHostsAreProvedToStay` in `epoch` fail without the rule.
The first replaces a test that expected the new hosts to continue after an adoption, which no longer takes place.

**Cost.** 66 bytes and one signature check in a report for each member that gets a new key. The `seal` file gains that list, and one without it still opens.

**Not covered.** A faulty member can still skip the other checks for a successor that a quorum has signed. If that one's nodes do not run, the group waits for them, as in [K21](bug-K21-seal-cannot-be-undone.md).
