# F39: a faulty relay is never replaced

**Found by** an independent model-run check. As the relay, one member ignored every sender. It kept each honest node from being current (F45), and handed out its own
links as fetch replies with `HasMore`. Every node then counted as behind, and a node that is behind did not complain, report an omission or relay for itself.

**Cause.** One peer controlled both halves of `isBehind`, and the last fallback depended on it.

**Fix.**

- A member counts as behind only while more than `f` peers claim links that it lacks, so an honest peer is ahead of it.
- A sender reports its omission, and then relays for itself, whenever it can vote. Faulty members can keep one honest peer ahead of the others, so the first rule alone is not enough in principle.
- F45's fix keeps the nodes current.

**Option not taken.** Requiring a full reply in place of the flag: a liar can fill replies with its own hidden links.

**Tests.** `TestFaultyPeersAloneCannotMakeAMemberCountAsBehind` in `catchup`, and `TestMemberThatIsBehindStillReachesItsFallback` in `election`.

**Cost.** A member that catches up while it has entries outstanding can now claim an omission, within the budgets for claims.

**The attack on two phases.** `TestRelayThatSuppliesLinksInBulkCannotCensorASender` in `sim` plays the relay against a whole engine that is not current. It fails with either of the first two rules removed.
On real nodes the attack no longer reaches that state, because of the third.
