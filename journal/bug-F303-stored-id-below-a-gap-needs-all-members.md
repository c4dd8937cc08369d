# F303: a stored id below a gap needs all members

**Closed** by [declared gaps](declared-gaps.md), which replace the mechanisms below.

**Found by** a model-run tester. After a restore that kept both sides of a gap, one stopped member caused 503 for the retry and the outcome of an id below the gap, though the node served its bulletin.

**Cause.** Links below a lost gap can never be proven. Since F282 they count only after a declared loss, and each lookup needed a new declaration by all peers.

**Fix.** The node remembers a declaration until a reply claims the first lost link. If a later lookup times out, all its ids match stored links, and the node has seen no other branch, it returns those matches.
They are the answer as of the declaration. An absent id still needs current replies of all peers.

**Open.** The declaration is in memory. A node that has had no lookup answered by all peers since its start, or since a roster change, still refuses until the member returns or is removed.

| Option | Why not |
| --- | --- |
| Accept an unproven match that `f+1` peers or a quorum share | They may all have fetched one discarded branch, while the stopped member has the proven chain. |
| Keep the declaration on disk | A backup would carry it past a later restore of the group, which can select another branch. |

**Tests.** `TestStoredIDBelowADeclaredGapIsFoundWhileAMemberIsDown` in `internal/node` fails without the fix. `TestStoredIDBelowAGapIsFoundIfAMemberIsDownSinceTheStart` is marked for the open part.

**Cost.** While a member is down, such an answer takes half of the request's timeout, 5 s by default, since the reachable peers are asked first.
