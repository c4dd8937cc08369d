# K250: a false offer blocks a hole

**Cause.** A chain continues at the lowest link that any member outside `restore_without` offers. A faulty member that offers the next link and never supplies it,
answers that it still searches, or does not answer, therefore keeps every node below the hole. A restored group then does not become ready.

**What operators see.** The status names the members, and has the line of `restore_without` that ends the wait. A peer is named once the surveys for one link have failed for 10 s, and it has not denied that link in one of them,
unless more than `f` offer the link. That one rule has replaced two counters, which only logged, and of which one ignored silence. The status adds the blockers of the ballots.
`TestPeerThatDoesNotDenyTheNextLinkIsABlocker` and `TestStatusNamesTheMemberThatKeepsANodeBelowAHole` show it.

**Why there is no timeout.** An honest member with the only copy, a slow disk and a slow link sends the same messages for any finite time. Passing it would declare a saved bulletin lost.
An offer that carries its link would remove the false offer, but not the silence, which has the same effect. Nothing was built.
