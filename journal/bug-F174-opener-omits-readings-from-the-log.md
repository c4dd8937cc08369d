# F174: one opener removes a firm's readings from every synchronization log

**Found by** a model-run tester. One of four members opened 25 rounds a second that omitted one honest reading. That firm had a reading in 0 of 8 archived rounds, at every honest node and at its own.

**Cause.** A node archived whichever round was the newest, so the most frequent opener filled the log. The honest rounds that follow an expired verdict were replaced within 40 ms.

**Fix.** The log takes one of all rounds that the node adopted since its last entry: the one with the readings that the log has lacked for longest, and among equals the newest.
The node's own reading comes first if the last entry omitted it. The tester's script then found the firm in 8 of 8 rounds at each node.

**Options.** The round with the most readings can be a faulty one, since faulty members can withhold theirs from honest rounds. Always preferring the own reading lets
openers hide another member, with rounds that have only one of the two. An own round for each entry would multiply the rounds by up to `n`.

**Limits.** A node cannot tell an omitted member from one that withholds its readings. So `f` liars that take turns can thin an honest member's readings in other members' logs,
to one in `2f+2` entries at worst. An omitted member's verdict is still `unknown` from its expiry to the next honest round: in 7 and 14% of the samples in two runs after the fix, and 6 to 29% before.

**Tests.** `TestOpenersCannotKeepAMemberOutOfTheLog` and `TestLogEntriesAreTheNewestOfEqualRoundsAndInOrder` in `internal/timekeeper`.

**Cost.** If rounds differ in their readings, consecutive entries are up to two periods apart. Their number is the same.
