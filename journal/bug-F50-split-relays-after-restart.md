# F50: the survivors of a restart keep another relay

**Found by** an independent model-run check. Thirteen members changed their relay eight times, and all but `f` restarted within the hour. The survivors
kept their term and its relay, and refused up to 41% of their publishes at 3,000 a second.

**Cause.** Terms are not stored. A restarted quorum begins again at the hour's first term, and follows a higher one only if `f+1` members request it. A member never lowered its term.

**Fix.** A member gives up its term once it knows the requests of a quorum, and at most `f` of them reach that term. It then joins the others' term as a starting member does.
The liars cannot cause this: of the `q` members that requested the term, `f+1` are honest, and hold it until they restart.

**Options.**

- Follow the highest request of `f` members. The liars could then choose a term that they win.
- Store the term. That adds a sync to each change of relay, and does nothing for a wiped or restored member.
- Derive the first term from the second, so that it is above every earlier one. Members that start at different times would request different terms.

**Not covered.** Liars that show the old term to the survivors alone can make up `f+1` with them. That takes the liars and a restart of more than `f` honest members together, and ends when the group's term reaches the old one, or at a restart of the survivors.
`TestSurvivorOfARestartJoinsTheGroupsTermDespiteALiar` in `internal/sim` shows a survivor 8 terms ahead after 10 s, and is expected to fail. If the liar's old process stops, the survivor joins the group's term.

**Test.** `TestTermIsGivenUpOnceAtMostFMembersHoldItAndAQuorumIsKnown` in `internal/broadcast/election`. Its two restarts fail without the fix.

**Cost.** One pass over the requests in each tick.
