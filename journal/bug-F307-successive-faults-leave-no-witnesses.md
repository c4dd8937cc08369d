# F307: two repaired faults and one stopped peer stop the group's time

**Found by** a model-run tester, as a remainder of F286. **Open.**

**How it showed.** One node of four was down, with 20 ms between the others. Two of them froze for 2 s, 8 s apart. The group still refused time and publishes 420 s later.
A freeze of 30 ms and a repaired jump of another source had the same effect.

**Cause.** The first frozen member reports a bad counter, so it is no witness for the second. Its report ends only by rounds, and those need the second member's source.
A member whose source has jumped likewise becomes a witness again only after a round.

**Rejected by reasoning, not tried.** A member that reports a bad counter could be a witness. But a witness proves that its source followed its counter, which means nothing while that counter is in doubt.
Members that have dropped their references during a common drift give the same report (F285). The change could thus turn a refusal into wrong time, as in [F305](bug-F305-provisional-readings-give-wrong-time.md).

**Test.** `TestGroupResumesAfterSuccessiveFreezesOfNeededMembers` is marked as expected to fail. It also shows that a restart of the second node ends the refusal.

**Since [holdover](holdover.md).** Closed.
