# F222: a member with skipped links stays live on a discarded branch

**Found by** a model-run tester. A member had started from a checkpoint, and the others restored earlier backups without it. After its return it was ready, served
a discarded bulletin, and gave an empty, complete search for a time at which the group had confirmed one. No node reported a conflict.

**Cause.** The peers' heads were among the links that it had skipped. It dropped each such comparison, and the first comparison took the reply for agreement.
The poll compares only heights, and found none above its own. A damaged or unmounted link had the same effect.

**Fix.**

1. A reply with a lower head has that head's stamp. The votes for a link follow those for all its ancestors, so a link that was stamped after the node's own head
   was certified is on another branch. That contradicts the node like another digest, and needs no skipped link.
   A sender opens a new incarnation after a restore, so its head is soon such a link.
2. Any other peer with an unreadable link, on either side, is *uncompared*. The first comparison does not count it as agreeing.
3. A node is not live while every quorum has a peer whose head it cannot compare. That covers an absent sender, and an unreadable own head.
4. The reverse case had the same harm for single records: the group had passed the member's head, and two of three peers had skipped that height.
   One contradiction is now confirmed if the contradicting peers and those that cannot read the link are more than `2f`.

**Can a liar block anything?** Not within the bound. Rule 1 still takes `f+1` peers, and rule 3 more than `n-q`: an honest one among them catches up, and the poll needed one of them anyway.
For rule 4, more than `f` honest peers must lack the link, which the status reports as `fault_bound_exceeded`. A liar can then make a node that lags behind their gap refuse that sender.

**Options.**

| Option | Why not |
| --- | --- |
| `f+1` heads below the skipped height are a conflict | One honest peer that lags and `f` liars would tell a correct member to discard its disk. |
| One certified link of the other branch is a conflict | Both branches are certified, so the member that was left out would stop the group. |
| Compare with the time that bounds the skipped bulletins | It includes `max_stamp_width`, and says nothing about a damaged link. |

**Limit.** If no peer has the link at the member's head either, nobody can compare. The member is then behind and not live, and still serves single records.
It sees the same as a correct member that has the last copy of those links, and a refusal would also end their supply. That is part of [F108](bug-F108-conflict-erased.md),
and `TestLeftOutMemberThatNoPeerCanCompareIsNotLive` tests that bound.

**Tests.** `TestLeftOutMemberWithSkippedLinksFindsTheConflict`, `TestNodeIsNotLiveUntilItCanCompareTheHeadsOfAQuorum` and `TestUnreadableLinkIsNoAgreementInTheFirstComparison` in `internal/node`,
and `TestOneContradictionIsConfirmedOnlyIfMoreThanFPeersCannotReadTheLink` in `internal/conflict`, one for each rule.
On four processes, the tester's case and the reverse one each answered 200 before the fix and 503 after it.

**Cost.** Each claim of a reply has 8 more bytes, and a peer that is behind reads its head. Earlier builds of `quorate/3` refuse a reply with claims, and this one theirs.
Reads wait for the whole 3 s after a start if fewer than `q-1` peers can compare its heads.
