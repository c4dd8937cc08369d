# F50: the survivors of a restart keep another relay

**Found by** an independent model-run check. Thirteen members changed their relay eight times, and all but `f` restarted within the hour. The survivors
kept their term and its relay, and refused up to 41% of their publishes at 3,000 a second.

**Cause.** Terms are not stored. A restarted quorum begins again at the hour's first term, and follows a higher one only if `f+1` members request it. A member never lowered its term.

**Superseded** by [a term's certificate](collected-complaints.md), which the restarted members take from a survivor.

**Fix.** A member gives up its term once it knows the requests of a quorum, and at most `f` of them reach that term. It then joins the others' term as a starting member does.
The liars cannot cause this: of the `q` members that requested the term, `f+1` are honest, and hold it until they restart.

**Options.**

- Follow the highest request of `f` members. The liars could then choose a term that they win.
- Store the term. That adds a sync to each change of relay, and does nothing for a wiped or restored member.
- Derive the first term from the second, so that it is above every earlier one. Members that start at different times would request different terms.

**Test.** `TestTermIsGivenUpOnceAtMostFMembersHoldItAndAQuorumIsKnown` in `internal/broadcast/election`. Its two restarts fail without the fix.

**Cost.** One pass over the requests in each tick.

## Liars that pose as holders

**How it showed.** Liars that showed the old term to the survivors alone made up `f+1` holders with them. A simulated survivor was still 8 terms ahead after 10 s.

**Fix.** A member also gives up its term if `f+1` known requests stay below it for two block lifetimes, and fewer than `q` reach it. One of those members is honest, and would have repeated the request of `f+1` holders.
It then follows the `q`-th highest request, as a starting member does. The liars alone are `f`, and the wait covers the honest members that are one message late at each change. If one was merely slow, the term returns with its request.

**Option not taken.** Forgetting the holders' requests, so that the survivor's own request falls too. Survivors that give up at different times would raise each other's again. A request that stays high counts as one complaint, and names no relay.

**Tests.** `TestSurvivorOfARestartJoinsTheGroupsTermDespiteALiar` in `sim`, and `TestTermIsGivenUpIfMoreThanFMembersStayBelowIt` in `election`. Both fail without the fix.
