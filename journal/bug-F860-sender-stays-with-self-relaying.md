# F860: a sender starves beside faulty members under an honest relay

**Found by** runs of `alternate-stamps` at 61 nodes and 3,000/s. One refused 11% from 2.5 s on, with four changes of relay and a p50 of 71. Times are in ms.

**Reproduction.** `stampAttack` ports that behavior and `empty-certificates` to the simulator. With a fair lottery and a quarter of a core for each member, one seed had the same pattern:
a p50 of 53 to 89 after the last change, and one sender whose oldest bulletin was 5.7 s old and ageing. No real node was traced, so the same cause there is an inference.

**Cause.** An honest relay is [overloaded after a faulty term](#what-remains), and seems to omit a sender. The group keeps it, so the sender relays for itself, for 10 s.
All such members share half of the relay's rate of blocks, and the 20 liars count among them. The sender thus got one block in 42 cycles, long after the relay had recovered.

**Fix.** Once the group's relay has confirmed a self-relayed link, the sender offers it its oldest entries too, and goes on relaying. If the relay gets them an echo certificate first, the sender returns.
It makes eight offers, and then one in 10 s. The offer is an ordinary submission, so no vote or message changes, and a relay of any release takes it.

In the run above, with four offers, that sender had caught up 3.5 s after the start of the attack, with the others.

**Cost.** A faulty relay can serve an offer and then omit the sender again, which costs that one more wait for its fallback.

**Tests.** `TestSenderThatRelaysBesideFaultyMembersReturnsToAnHonestRelay`: 1.5 s after the fallback, the slowest bulletin of six seeds takes 38 to 46, against 337 to 2,009 without offers.
`TestSenderThatRelaysForItselfReturnsToARelayThatServesItsOffer` has the budget.

## Wrong guesses

- **Return when the relay confirms a link.** A censor does that too, and `TestCensoredSendersAreServed` failed.
- **Do so only with a backlog of 1 s.** That test still failed, and the starved sender did not return: its backlog was not in batches yet.
- **Four offers suffice.** One seed still waited 2.4 s. The sender's own next block can take the offered entries first.

## What remains

K200 stays open, with the marked `TestHiddenStampsOfAllSendersAtMostDoubleTheLatency`. With half a core, one faulty term raises the p99 of its second from 28 to 346 and 388 in the two behaviors.
With a third or a quarter of a core, all senders wait for seconds:

1. The successor's first block is rejected by the 20 to 40 voters that have hidden certificates. Each of them pushes the same locks.
2. Those pushes take 140 to 224 of the relay's 500 in the worst half seconds. The simulator charges a repeated lock like a new one, and the real cost was not measured.
3. The relay's next blocks leave late, so no vote is within their stamps. It retries with rounds up to 400 ahead, and is often replaced. The liars win a third of those draws.

The longest wait in 4 s, with a third of a core and an earlier form of the fix. *Sampled* means that a fifth of the voters push, chosen by the block's digest.

| Pushes | Seeds | Mean | Range |
| --- | --- | --- | --- |
| All voters, as today | 10 | 2,040 | 870 to 3,690 |
| Sampled, and all at the second rejection of a height | 10 | 1,380 | 350 to 2,280 |
| Sampled, and all at the third | 10 | 1,370 | 540 to 2,500 |
| Sampled, and all at the second rejection for a certificate | 10 | 1,220 | 430 to 2,280 |
| Always sampled | 5 | 910 | 230 to 2,910 |
| `empty-certificates`, all voters | 4 | 1,680 | 1,610 to 1,780 |
| The same, sampled, and all at the second rejection of a height | 4 | 1,330 | 360 to 2,730 |

None was kept. Each costs further blocks for a certificate that few voters have, which `model/progress` does not cover, and none removes the waits of seconds.
The worst seed had five faulty relays in a row, which lasted up to 680 each. A push that names the locks, and leaves the relay to fetch one copy, needs another protocol.

## Check by a tester

Sixty runs of real groups of 4 to 13 nodes, some with 97a26c95 on every second member, delivered no bulletin twice, after a refusal or after its deadline. No run reported a false verdict.
Three failed `availability` with 429 at a load of about 180 on 30 cores, one of them on 1e693ce1. Two further runs at that load, `few-witnesses` and `starve-victims` at 13 nodes,
had an infinite p99.9, and their reports were overwritten unread. At a load of 40 both passed.

`censor` is replaced before its victim relays for itself. So the runs made each new relay a censor of one sender, until the witnesses' budget of changes was empty. Offers then are common, but returns are rare:
a traced build made over 300 offers, mostly as a faulty member, and returned after 7 of them. The sender's own block usually claims the entries first.
A relay that serves only offers made the sender fall back again after 0.3 to 0.5 s. The longest wait at 13 nodes and 1,300/s was 0.54 s, against 0.52 s on 1e693ce1.

**A lead, in the simulator only.** All complaints of 61 members are dropped, and 20 liars relay for themselves. The wait of the tenth busiest sender under a censor then grows by 0.45 s a second, also on 1e693ce1.
A censor that serves just the offers holds it to 1.2 s in the first 6 s. That belongs to K200.
