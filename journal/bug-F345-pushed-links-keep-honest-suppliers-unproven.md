# F345: pushed links keep honest suppliers unproven

**Found by** a model-run tester of [F323's fix](bug-F323-faulty-suppliers-take-every-fetch.md), with 4 faulty members of 13. The code before that fix has the bug too.
The victim had a round trip of 90 ms to the honest members, and none to the faulty ones. It was stopped for 20 s under 20 bulletins of 90 kB a second.
For 100 s it answered 503 `catching_up`, and its deficit grew from 403 to over 800 bulletins, in 3 of 3 runs. No loss or wrong answer was seen.

**Cause.** A quarter of a reply, just before the retry timeout, proves a faulty peer, so the faulty peers get 15 of 16 fetches and supply 1.1 MB/s.
When the 16th goes to an honest peer, a faulty one pushes the same links first. The honest reply then advances no chain, and does not prove its peer.

**Attempt.** The fetcher kept the heights of each Fetch, and judged a reply that advanced nothing against those. A second variant also ended the wait for the retry timeout after such a reply.
With either, the member in the test caught up. The package's other tests passed, given a guard for the nil links of two of them.

Neither was kept. By reading, they let a faulty peer earn the preference with duplicates, without advancing any chain, which could be worse than this bug.
Neither ran in `internal/sim` or on real processes. The next option to try adds a preference among proven peers by bytes per reply time.

**Test.** `TestMemberCatchesUpIfFaultyPeersPushLinks` in `catchup`. Before the fix its deficit grew from 400 to 878 links in 100 simulated seconds. Without the pushes, the member catches up.

**Closed** by [the choice of a supplier by its rate](supplier-choice.md), which replaces the rules above.
