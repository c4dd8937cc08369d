# F106: faulty members and one distant member cause recurring refusals of time

**Found by** the model-run review of the waits in `internal/clock`, in the simulator only. Ten of 31 members give nonces at once and withhold their readings, so each honest
round needs a member with a round trip of 160 ms. They also deliver rounds of their own that have expired. Honest nodes refused 5% of the requests.

**Cause.** Only `failureCount` raised the wait for nonces above 125 ms, and every adopted round reset it, an expired one too. So each opener had to fail again before each success.

**Fix.** `omissionCount` counts the opener's own failed attempts that waited for all and still omitted a member. Only a success of its own without the long wait resets it.

**Test.** `TestRoundsOfOthersDoNotShortenNonceWait`: 0 refusals.

**Cost.** After such failures, rounds stay wider for as long as the short wait keeps failing.

**The rest of that review.**

| Value or wait | Who controls it | Result |
| --- | --- | --- |
| End of the nonce and reading phases | Reachability flags, unasked readings | F40 |
| Width of readings, as a reason to wait less | Any participant | F48 |
| Rate of time messages | Any peer | F87 |
| Round trip | The peer | Bounded (F41) |
| Counters, hold time and drift in pongs and anchors | The peer | Range-checked, and they affect only its own estimate |
| Takeover | Openers can cause a new draw | Within their budget, and the earliest of all honest draws counts |
| Fetch of a round | A peer's inventory | One delay for each round, and a budget for each peer |
| Leap second, archive refusal, end of a latch | `f+1`, `n-f` and `f+1` signed readings | Beyond `f` liars |
