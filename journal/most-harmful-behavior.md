# The most harmful behavior (F611, F612, F613)

A model-run check read the rules for relays, witnesses and budgets, and wrote liars against them. `hold-bulk` is the most harmful
behavior known, and `fill-blocks` the most harmful one under honest relays. No run had a wrong answer, or blamed an honest member.

Each row is one run of 8 to 20 s at 61 members and 3,000 bulletins/s, with 20 liars and the data in memory. Other work shared the
32 cores, and *steal* is the time that their host withheld, in core-seconds. Times are in ms. The target is no refusal and a p99 of 110.

## F611: a relay that holds only bulk batches

| The faulty relay | Refused | p50 | p99 | Changes | Steal |
| --- | --- | --- | --- | --- | --- |
| Holds each batch of 32 KiB or more for 0.88 s (`hold-bulk`) | 31% | 1,166 | infinite | 0 | 4 |
| The same or 0.9 s, three earlier runs | 28 to 30% | 1,003 to 1,196 | infinite | 0 | 2 to 6 |
| The same code without the delay | 0 | 26 | 48 | 0 | 4 |
| Must first regain the relay, which took about 4 s | 8% | 849 | infinite | 8 | 10 |
| Never serves such a batch, while the other liars send side blocks | 0.05% | 45 | 1,719 | 1 | 0 |

With 16 members at 1,000/s, 0.9 s refused 18% without a change. A delay of 1.5 s had the relay replaced, and refused 1.4%.

**Cause.** Bulk data waits for its turn, so nothing times it. `Sender.startProposal` starts no wait while 32 KiB are in flight.
`submitter.tick` repeats such a flight after 0.5 s, and reports it at the second repetition. One large bulletin starts the delay, and the
backlog behind it is bulk again. The delay is above the window's target of 0.5 s, so the window shrinks, and busy senders get 429.

**Fix.** See [F611](bug-F611-held-bulk-batches.md).

## F612 and F613: full blocks and failed confirmations

| The liars, beside honest relays | Refused | p50 | p99 | Changes | Steal |
| --- | --- | --- | --- | --- | --- |
| A: keep twelve valid batches of 31 KiB queued, and withhold their votes | 0 | 279 | 602 | 4 | 4 |
| B: frame the relay, reject all confirmations, and swap one forwarded block in 30 | 0 | 76 | 510 | 21 | 6 |
| B for the ten busiest senders only, one block in 10, without framing | 0 | 52 | 185 | 5 | 13 |
| B with one block in 10, and `imitate-pauses` as the relay | 0 | 53 | 435 | 16 | 8 |
| A and B without the swaps | 0 | 444 | 1,871 | 29 | 1 |
| A and B with one block in 10 (`fill-blocks`), on a quiet host | 0 | 317 | 2,125 | 22 | 3 |
| The same | 8% | 617 | infinite | 27 | 1 |
| The same on a busier host, three runs | 17 to 64% | 933 or more | infinite | 20 to 37 | 13 to 67 |

With 16 members at 1,000/s, A had a p99 of 221, and batches of the greatest size one of 178. The nodes took 11 to 15 cores in all rows.

**Cause of F612.** Each sender may add four batches below 32 KiB to a block, so five liars fill its 512 KiB. Every cycle then carries a
full block, and an honest sender waits for the rotation. The default of `sender_bytes_per_second`, 32 MiB, does not bind. A part of the
delay is the real work of storing those batches on one machine.

**Cause of F613,** by reading. The liars' prompt votes let the next block leave before a leaf has the last. `Voter.HandleBlock` decides
on confirmations at arrival, so a leaf that gets the later block first rejects them, and with the liars' rejections they fail.
`Relay.retrySender` charges each sender a second of its burst of six, and pauses it from the third failure on. The harm fades in a long
term, and each change of relay renews it.

[F613 is fixed](bug-F613-swapped-blocks.md), and [F612 is open](bug-F612-full-blocks.md).

## Ideas that were not run

- A witness times no sender whose last lock has another relay's certificate. A faulty relay's accomplice can supply one as a finisher.
- Each liar that sends one side block in 2 s counts in `pacer.getSideBlockInterval`, which slows honest members that relay for themselves.
- Submissions to witnesses count as unsolicited bytes. During a flood, those of an omitted sender may get it paused.
- Valid batches of many tiny bulletins would cost the honest members more for each byte than those of `fill-blocks`.
