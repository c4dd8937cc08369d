# Witnesses in place of claims, and the cost of a change

Problem: liars could end honest terms by claiming that the relay omits them, [within budgets](relay-changes.md), and each change gave them a draw.
No budget was right: a small one leaves a censor in office, and a large one serves the liars. [The architecture](../docs/architecture.md#witnesses) has the resulting rules.

Times are in ms.

## Omitted senders

| Option | Result |
| --- | --- |
| One proxy for each victim | It takes `3f/2+1` complaints to end a term, and the liars never add theirs. So all peers must be asked at some point. |
| Every batch to all peers, for the term | `2n` messages a batch: about 200,000 a second for 20 victims of 61, against 17,000 for the protocol. Liars could cause that at will. |
| All peers once, after each late batch | A censor yields to each round of witnesses, and so delays every batch by one timeout for nothing. |
| **The same, then two random peers for each submission, for a time that quadruples** | Each delay then costs the censor two lasting complaints. One stall of an honest relay costs a few more messages. |
| The relay must only propose the batch | Easy to check, but a censor proposes it and shows a liar's rejection. |
| **The relay must deliver the batch** | Open to framing: see below. |
| One limit for each wait | A relay could hold each batch for about 50. The excesses of one sender now add up, as those of cycles do. |

**Framing.** If the liars do not vote, one honest rejection denies a quorum. A faulty sender gets one by proposing its batch to a single voter, which then excludes the relay.
The witnesses see the same as if a censor had shown a liar's rejection. `two-stamps` does that without meaning to. So a block with its proposer's own link is signed, and the signature excuses the relay.
It costs one more check in the blocks that carry the relay's own batches.

The other ways that were found have a rule each: junk that fills or purges the relay's queue, an exhausted rate, a deadline, and a certificate that an earlier relay has hidden.
That list has no proof, so one budget remains, of four changes and then one in 10 s. If liars can empty it, a censor of many senders stays for up to 10 s, which the old joint budget prevented.

**The rule that would remove all of this** is that only the group's relay proposes fresh links. No faulty sender could then make an honest voter reject, and the fallback,
the self-proposals and the budget would go. Liveness would rest on the election, as in other protocols with a leader. It changes a voting rule, the models, and every attack of a faulty sender in the tests, and was not built.

**A storm.** At 301 simulated members with 100 liars, all senders asked all peers at once: 634,000 submissions in one second without a delivery.
A sender that is itself a witness now leaves the first question to the other. The same seed, with later changes, delivered the load with 136,000 messages in all.

**A bug that claims had hidden.** `TestMembersStayCurrentWhileSendersReplaceTheirLocks` passed only because the faulty senders' own nodes claimed omission, and so had the relay replaced.
Without their requests it failed for four of eight seeds before this change too. A voter answered a finisher for only the first sender of a block.

## Omitted voters

They are at most `f`, so their complaints end no term, and no peer can check what the relay has sent another member. A subscription at a peer needs a message, a budget and a defense against false ones.
The record of the blocks that a relay owes is gone. With 20 victims of 61 simulated members, 20 silent suppliers and a usual p99 of 27:

| Option | p99 |
| --- | --- |
| Fetch each announced delivery at once | 200 to 440 on real nodes. A useful claim comes every 33, and a silent claimant costs a timeout. |
| Keep one fetch waiting at a peer that has replied before | 26, but only after 3 s or more. Each peer serves 1 MB/s, so a victim needs several. |
| Also try three other peers with each delivery, until six have led | 26 from the second second on, and 210 to 260 in the first |
| **Also try 12 at once when the certificates cease** | 110 to 120 in the first half second |

## Complaints that expire

With 15 liars that always complain, 16 honest complaints end a term. They used to stand for the whole term. With 2 s, `steady` on a starved host still had nine changes in 8 s, several of them from complaints that were over a second apart.
A complaint now stands for four timeouts.

## The cost of a change

61 simulated members with half a core each and 3,000 bulletins/s, whose relay is paused. With liars, 19 withhold their votes, and 20 drop half of their copies and delay the others by 4.
A change delays 100 to 200 bulletins beyond 1.5 times the usual p99, which is 0.1 to 0.2% of a run of 30 s.

| | Stall without liars | With liars: mean and longest of 12 seeds |
| --- | --- | --- |
| A limit of 30 for one cycle | 60 | 74 and 101, of 8 seeds |
| A limit of 15, and no wait for the previous relay's ticket | 43 | 61 and 75 |
| The first repair after three times the receipts of the root's children | | The same, in every seed |
| Two spare forwarders for each member with a new parent | | 49 and 74. But spare copies won races in healthy trees, which counted as losses: 389 receipts on arrival in place of 60. |
| The same, and the member stays with the first forwarder | | 49 and 57. But some forwarders then had 16 children, and a drop in bandwidth interrupted time in four of six seeds. |
| **The same for a new tree only, and a parent that has served any member gets no blame** | | 49 and 60. The drop interrupts time in 1 of 18 seeds, against 5 without spares. |

Of the 43, the timeout takes 18, the two rounds of messages 4, the submissions 6, and the first block with its certificate 15.

On real nodes (61 on an idle 32-core AMD EPYC, 3,000 bulletins/s, in turn), `byzantine-mixed` had these p99:

| | 10 s | 5 s |
| --- | --- | --- |
| Without spares | 375, 65, 64 | 70, 135, 70 |
| With spares | 62, 57, 60 | 80, 62, 88 |

The stalling relay still began at 30 there, which is above the limit, so these figures omit a liar that stays within it.
The 375 is a run of three honest relays that were replaced. Otherwise the first relay lasts 30 to 70, and the first second has a p99 of 80 to 120, against 40 to 65 later and 41 without faults.

Not built:

- **A successor that is drawn in advance.** It would save at most the 6, since tickets travel with the complaints, and all pairs are connected anyway. But it is a role that can be predicted,
  which the liars are assumed to hold. Every first change would then go to a faulty relay.
- **The predecessor's tree.** A faulty relay need not use one, and that is the change that matters.
- **A shorter wait for tickets.** The first block left 5 earlier with a third of the submissions, and missed its stamp more often. The stall was the same.
- **Excluding a replaced relay for ten minutes.** With a draw a minute, that excludes about five liars, and lowers their share from 33 to 27% if no honest relay is ever late. Members would also have to agree on the list.
- **Complaints through the successor,** in place of `2n²` messages. It needs the draw in advance, and a signature on each complaint.
