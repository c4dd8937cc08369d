# What a change of relay costs

Problem: with [the drawn relay](relay-draw.md), a paused or slowed relay stalled the group for up to 121 ms, and several attacks tripled the p99.
Over 30 s the p99 allows about 0.3 s of affected arrivals. [The architecture](../docs/architecture.md#relays) has the resulting rule.

Figures are in ms, at 61 nodes and 3,000 bulletins/s on one 32-core AMD EPYC machine. Its host had other tenants, and the fault-free p99 ranged from 115 to 250.
Unless stated they are single runs of 8 to 30 s, in which the luck of the draws matters as much as the change. A temporary patch logged each member's cycles, complaints and terms.

## What the traces showed

The first five fixes were measured only together. `late-stall` went from a p99 of 329 and 21 changes to 175 and 14, and `hide-by-opening` from 730 refusals and a stall of 1,569 to none and 466.

| Cause | Evidence | Fix |
| --- | --- | --- |
| The liars always ask for a change, so the most impatient honest member made `f+1`. | Terms of honest relays ended after one or two honest requests. | A suspicion is a complaint, and a term takes `3f/2+1`. |
| Each member charged its budget for claims only if it had supported the change. The budgets drifted apart, and any one sufficed. | Changes that a single honest member supported, seconds apart. | Every change that a member does not find necessary is charged, down to empty. |
| Each silent relay doubled the next timeout, and so did framed changes. | Four liars in a row took 389, 396, 396 and 777. | It doubles from the third in a row, and framed changes do not count. |
| Liars vote only in their own terms, which then set the reference. | Cycles of 11 under a liar, and of 14 to 22 under an honest relay, whose allowance was 16. | The median, not the best. |
| A stopped relay had three allowances. | 100 to 109 from its last certificate to the next term. | The limit is one allowance. |
| A new relay had its warm-up even if it sent nothing. | 113 for a silent successor. | The warm-up starts with the first block: 50 to 56 on a quiet host. One cycle is also bounded by the recent ones: 52 to 62 for a stopped relay. |
| The median still fell to the liars' cycles after three of their terms, and noise ended honest terms. | Three changes in 1.2 s at an allowance of 13. Ten changes in `relay-paused` on a noisy host. | References only raise the allowance, and the summed excess may be twice the limit. |
| A censor that won after a burst of changes kept its term for 10 s. | On 8 machines of 8 cores, `censor` and `partial-relay` had 506 and 665 refusals, and latencies of 2 to 3 s on the fallback. | Over `f/2` claimants need no common budget. |

In the simulator (`TestEachSilentRelayInARowCostsAboutOneTimeout`, seed 0), one, two and three silent relays in a row added 105, 219 and 376 to the greatest delay. After the first six fixes they added 62, 136 and 196.

Wrong guess: a missing reference of 1.6 times the member's floor, with references that could lower the allowance, was meant to catch `marginal-relay` sooner. It caused the changes in the seventh row.

## One successor or racing successors

In `678febf` the second-lowest ticket relays too, and senders submit to both until the winner's first certificate. Three alternating runs each:

| Scenario | One successor (kept) | Racing |
| --- | --- | --- |
| Five pauses of the relay in 17 s: p99 | 204, 147, 142 | 149, 148, 146 |
| The same: longest stall | 128, 85, 87 | 81, 96, 92 |
| The same with 18 `silent-relay` members: p99 | 157, 168, 158 | 147, 132, 132 |
| The same: longest stall | 198, 200, 171 | 158, 116, 132 |
| The same: worst sender | 186, 215, 365 | 212, 425, 306 |
| `hide-by-opening`: p99 | 244, 193, 238 | 257, 226, 234 |
| `late-stall`, 20 s: p99, and the number of faulty terms | 411 (6), 137 (4), 175 (6) | 151 (1), 152 (4), 139 (2) |

Racing wins where the winner is silent and the processors are idle. It gains nothing in `hide-by-opening`, whose winners are silent too, and the draws explain the difference in `late-stall`.
The prototype is also flattered: the harness's liars show only a ticket that is the lowest so far, so its runner-up is nearly always honest. A liar defeats the race with a single certificate,
and every change sends its first block twice, also when overload caused it. That was not worth a second relay in the sender, the roles and the wire format.

## Not built

- **A successor drawn in advance.** It would save part of the 8 to 16 from the median complaint to the new term. But a known successor is a predictable position,
  so the adversary would hold the first two terms, and the second costs a timeout. Tickets travel with the complaints instead, so the draw overlaps the agreement.
- **Omission that others can check**, by submitting through witnesses. It would end framing, but costs `n²` messages for each claim, and does not cover a relay that omits voters.
- **One shared side relay for all victims.** The fallback is still slow for up to `f/2` victims while the common budget is empty.

## With all fixes

Single runs of `197ce75` with the trace. The fault-free p99 was 187 over 20 s beside them, because of its first three seconds, and 93 to 129 in each later second.

| Scenario | p50 / p99 | Worst sender | Longest stall | Changes |
| --- | --- | --- | --- | --- |
| `censor` | 93 / 129 | 136 | 45 | 1 |
| `late-stall` | 81 / 133 | 168 | 87 | 11 |
| `slow-relay` | 110 / 154 | 156 | 85 | 0 |
| `mixed` | 88 / 164 | 175 | 101 | 5 |
| `marginal-relay` | 130 / 170 | 178 | 68 | 3 |
| `partial-relay`, 10 s | 84 / 311 | 342 | 273 | 4 |
| `throttled-host`, 10 s | 121 / 179 | 197 | 69 | 0 |
| `relay-slowed`, 23 s | 87 / 176 | 212 | 120, which fails | 7 |

The joint claims raised the framed changes in `late-stall` to eight in 3 s, since not every liar claims in every term.

## What remains

- `relay-slowed` gave 93 in one run and 120 in another. Through the harness's proxies, the two rounds from the median complaint to the new term take 20 to 24, against 8 to 16.
- With 301 members, `large-byzantine-mixed` at 3,000/s on 38 machines had 19 changes and 10,838 refusals. With 101, `forge-replies` had 32 changes and a p99 of 1,448. Neither was traced.
  A new relay may be replaced before its tree has learned the faulty forwarders.
- Under an honest relay without the liars' votes, the first 100 ms of a term have cycles of about 20, against 13 later. So each change, framed or not, puts about 100 ms of arrivals near or above 1.3 times the fault-free p99.
- In the `hide-*` scenarios the first relay is silent while the load starts, and 19 nodes then claim omission in turn. That first second sets the p99.
- A relay that stays just inside the allowance is tolerated until the challenge after a minute. Its larger blocks also raise the members' own verification time, and so its allowance.
- `twins` stayed slow between changes too, with cycles of 25 and a p99 of about 300 in each second. It runs 81 processes and the proxies on 32 cores. The cause was not isolated.

## A trace of `forge-replies`

Two runs of 8 and 12 s with 101 members on a busy machine, with every cycle and complaint logged. They had 14 and 20 changes, and a p99 of 1.6 and 1.9 s.

- Cycles stayed at 60 to 100 ms for 200 kB even 20 blocks into a term, and at 35 to 50 ms for blocks of 10 kB. So a cold tree is not the whole cause: this one does not settle.
- Repeated batches were under 5% of the bytes. Attached links were up to 2.6 MB a second, as much as the new payloads.
- The first changes came from complaints, and most later ones from about 20 senders that claimed omission together during the backlog. Different senders claimed each time, so their budgets did not end it.

The 33 forged receipts arrive first and claim a transit time of 0. The tree's reference was then 0, so with large blocks every honest parent counted as failing, and members kept moving to untried, faulty ones.
The reference is now at least a part of the time to the (`q-1`)-th receipt, which liars cannot lower. Single runs of 30 s on a quiet machine, and `TestReceiptsThatClaimNoTransitTimeDoNotUnsettleTheTree`:

| Least reference | `forge-replies`: p50 / p99, changes | Moves of honest members in 20 simulated blocks |
| --- | --- | --- |
| None | 244 / 1,105, 35: fails | 646 |
| **A quarter** | 288 / 748, 30 | 147 |
| Half | 154 / 646, 21 | 0 |

Half is better here, but by calculation lets delaying forwarders lengthen every cycle by about 70% unnoticed. That was not measured. With a quarter, `delay-forwards` has 49 / 77.
The relay still changes about once a second under this attack. The forged receipts also make the first repair due at twice the earliest honest receipt, which was not changed.
