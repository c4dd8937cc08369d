# F232: a flood of rounds interrupts time above 100 members

**Found by** the design of [the budget](time-rounds.md#budget), and reproduced in the simulation. All figures are simulated, with 130 members unless stated.

**How it showed.** `f` members each open a round every 4 s, and exclude one honest member. That member refuses time for 2.5 s in most periods of 15 s, and at 301 members for up to all of them.
If a round takes 2 s of each host, no honest member has time for as long as the flood lasts. No answer is wrong.

**Cause.** The excluded member depended on its own rounds, and shared the budget equally with the `f` openers. If those also withhold their nonces, it is enough to flood one honest node.
The budget also assumes an idle host, so a busy one admitted more rounds than it could verify, and every round expired in its queue.

**Fix for idle hosts.** Any honest member's round includes the excluded one, and the honest members have budget. While a node has seen a request for nonces that led to no round, it opens substitute rounds at random.

| Part | Without it, while the flood reaches only two nodes |
| --- | --- |
| Random substitutes, 2.4 a second for the group | Lapses in 3 of 3 seeds at 301 members, although designated openers answered each overdue request. |
| An excluded node asks once in `max_round_age`, whatever its own budget says | Lapses in 2 of 3 seeds at 301 members. A flood of that node alone kept it from asking. |
| It asks from a third of `max_round_age`, not from half | Lapses of under a second in 4 of 6 seeds of 240 s at 201 members. With it there were none. |

**Partial fix for busy hosts.** A node estimates its backlog of verification, and drops bundles and fetched rounds beyond a limit. Nodes would then drop different rounds, and an honest round needs all
honest nodes. So a hash of the time designates one opener for each third of `max_round_age`, whose round every node admits.

| Share of requests refused, 1 to 3 seeds of 120 or 180 s | Before | After |
| --- | --- | --- |
| A round takes 0.3 s of each host | 27% | 0.02% |
| The same, and the faulty members send no nonces and finish no round | 36% | 0.2% |
| A round takes 2 s | 94 to 95% | 10 to 17% |
| The same, and they send no nonces and finish no round | 97 to 98% | 8 to 9% |
| A round takes 2 s, and they are silent except for invalid bundles to one node | 96% | 46 to 64% |

**Attempts that failed.**

| Option | Result |
| --- | --- |
| Limit the backlog when a round opens, not at its bundle | 10 to 11% in the fourth row. But requests for nonces alone, sent to one node, then caused 62 to 70%, against 2 to 5% before. |
| The designated member opens a round for any overdue request | Without any fault, hosts that take 3 s for a round needed up to 42 s for a cold start instead of 12 s, and then lapsed. |
| The same, but only while its own backlog is empty | Those hosts still lapsed in 6 of 8 seeds, against 2 before. |
| No limit on fetched rounds | 46 to 51% in the third row: nodes fetched the rounds that they had dropped. |
| A limit of a third of `max_round_age`, or of one tick after a refusal | Within the spread of the seeds. |
| Cancel a substitute once a round has the member's reading | On paper: a faulty opener can include the reading and withhold the round. |

**What remains.** A busy host verifies about three rounds in the life of one, and a third of the designated openers are faulty. Only a member that has itself refused a round uses its slot, which explains the last row.
On idle hosts, a lapse needs a run of ticks in which no honest member draws a substitute. Lapses took 0.4 s of 9 minutes at 301 members. Neither 1,000 members nor real processes were tried.

**Tests.** In `clock`, `TestExcludedMemberOfALargeGroupKeepsTimeUnderAFloodOfRounds`, `TestExcludedMemberKeepsTimeIfTheFloodReachesOnlyTwoNodes` and
`TestBusyLargeGroupAnswersMostRequestsUnderAFloodOfRounds` fail without the fix. `TestBusyLargeGroupKeepsTimeUnderAFloodOfRounds` is expected to fail.

**Cost.** A request that leads to no round causes up to about 24 rounds in the next 10 s. One member that only asks for nonces raises a node's signature checks from 91 to 767 a second.
Under the full flood they rise from 2,226 to 2,337. An overloaded node can miss rounds that others deliver. No message or format changes.

**One opener at a time** was considered, and not built. On paper:

| Option | Why it does not close the row |
| --- | --- |
| A lasting opener, replaced on `f+1` complaints | A faulty one that excludes up to `f` members stays for ever. Their complaints cannot be told from those of `f` liars about an honest opener. |
| A schedule by time | A busy host verifies about four rounds in the life of one, so four faulty openers in a row cause a lapse, once in 81 slots. A public schedule also lets the liars choose their moment. |
| Votes that verify nothing, so that each member can afford its own rounds | The ready step would check no echo, and a node would deliver only the rounds that it needs. |
| An excluded member takes a round's instant from `f+1` participants, who state how long ago it was | This makes exclusion harmless, and with a lasting opener and tickets for its successors would leave only the lapse at a takeover. It adds a second way to bracket a round, which needs a model first. |

**Closed** by the last option and a lasting leader: see [time in large groups](time-at-all-sizes.md). Substitute rounds no longer exist.
