# F208: an id that a member restores after a declared loss is delivered twice

**Found by** a model-run tester of [F198](bug-F198-stored-id-counts-as-new-after-a-loss.md)'s fix. After a sender had declared a loss, a member restored a backup with some of its bulletins, and served them.
Retries of their ids got a second sequence whenever that member's reply came last.

**Cause.** The sender remembered that the member had no links, and let a quorum decide without it.

**Fix.** The sender remembers nothing. Unless `f+1` peers with all the links agree, an id is new only if every peer has replied to that very query. F198's counts and their field in the reply are gone.

**Options not taken.**
- Forgetting a statement at a reconnect misses a peer that fetches links, or restores them behind a partition.
- Waiting only for the reachable peers misses the latter too. The sender gets the same messages from an empty member that is down and from a restored one that it cannot reach, so any rule that publishes in the first case delivers an id twice in the second.

**Test.** `TestIDThatAMemberRestoresAfterALossIsNotNew` in `acceptance`. `TestIDsOfHistoryThatEveryMemberLacksCountAsNew` required a publish with an id in that first case.
It now requires the refusal, a publish without an id meanwhile, and one with an id after the member's return.

**Cost.** A sender whose earliest skipped bulletins no member has gets 503 for publishes with a new id while any member is down, and otherwise waits for the slowest peer.
That widens [F138](bug-F138-invented-id-after-a-loss.md), in which one faulty member could already block them.
