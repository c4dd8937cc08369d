# K12: above 100 members, idle peers count toward a quorum, and `live` rests on a sample

**Found by** the project's own review, by reading. Both halves were now reproduced in tests.

## Idle peers: fixed

**Cause.** A large group has no heartbeats, and probes an idle connection every 100 to 300 s at 1,000 members. A node that was cut off noticed only the peers that it talked to.

**Fix.** Once a peer falls silent, the node probes every connection that has been idle for as long as that verdict takes. That condition also bounds the rate, whatever faulty peers do.

**Test.** `TestCutOffNodeProbesItsIdlePeers` in `transport`.

**Cost.** While peers keep falling silent, a node probes each idle connection once in 28 s at 1,000 members, and not once in 200 s. That was not measured in a group.

## The sample: open

A node stays live while `q-2` peers confirm it, although the other `n-q+1` may hold a bulletin that it lacks. `TestLargeGroupNeedsAFullQuorumToConfirmANode` in `catchup` shows that.
The documented bound for large groups is weaker for this reason, and holds. Answers that must be complete already ask a full quorum.

**Attempt.** Without the sample, one simulated node sent these requests a second, each with a reply of `n` heights:

| Members | With the sample | With a full quorum |
| --- | --- | --- |
| 101 | 15 | 41 |
| 301 | 6 | 50 |
| 1,000 | 6 | 166 |

That exceeds the limits of `TestPollRateStaysBoundedWhenPeersFallSilent`. The product sends at most 64 a second at 1,000 members, so 666 replies would take longer than the 10 s
for which one counts, and no node would be live. Such groups [already do not start](bug-K14-large-group-does-not-start.md) on one machine for their `n²` messages, so the change was taken back.
A fix needs signed heights that the tree aggregates, which was not built.
With 130 real nodes under the load of 1,000, one poll of all peers by all nodes together made time lapse in each of three runs. A full quorum would need such a poll every few seconds.

## What the sample proves

The exact probability that some prefix of the order confirms a node, by dynamic programming over draws without replacement:

| Peers that confirm | 101 members | 301 | 1,000 |
| --- | --- | --- | --- |
| `f` | 2e-11 | 5e-8 | 4e-7 |
| Half | 3e-4 | 0.07 | 0.43 |
| `q-2` | 1 | 1 | 1 |

The first row is a node that lacks a bulletin which all honest peers have. A fixed set of liars cannot raise it: it assumes that all of them confirm, and the order comes from a secret seed, once for each engine.
So the documented bound is sound. The last row is the bound of small groups, which the sample does not give at all. Complete answers do not depend on either, since `GetCompleteThrough` counts only full quorums.

Certainty needs a statement of `q-1` peers in each maximal lag, because `f` silent liars and `n-q+1` silent holders differ by one peer. Certificates and time rounds cannot supply it:
a vote or a reading says nothing about the other links that its signer has certified, and an idle group has no certificates.

## Two further attempts, undone

Both make the marked test pass. Neither ran as real processes.

**Announcements from all peers.** Large groups sent timed announcements as small ones do, to every peer in 45% of the maximal lag, and needed `q-1` confirmations. That is certain, and `TestLargeGroup` passed at 301 members.
In 6 s of its load, the poll's messages rose from 21,210 to 208,120, all messages by 66%, and the bytes by 1%. At 1,000 members each node would send 222 announcements of 4 kB a second, by calculation:
0.9 GB/s on one machine, where [a single full poll](bug-K14-large-group-does-not-start.md) already makes time lapse. It also exceeds the request limits of three tests in `catchup`. On separate hosts the cost would be small.

**A nearly unanimous sample.** A prefix sufficed if its confirming peers exceeded six times the others by 38. By the likelihood ratio, `q-2` confirming peers pass that about once in a million. Requests a second, before and after:

| Peers that answer | 101 members | 301 | 1,000 |
| --- | --- | --- | --- |
| All | 14, 27 | 6, 11 | 6, 11 |
| 90% | 18, 42 | 6, 38 | 7, 40 |
| `q` | 39, 49 | 11, 59 | 16, 199 |

It is cheap in a healthy group, but `f` silent members force the full poll, as would a slow start. At 1,000 members that is three times the product's limit of 64, so they would keep every node from being live. It also remains a sample.

## Checkpoints in place of the poll, undone

A checkpoint has the required statement with `q` signatures, for a number of messages linear in `n`. A prototype in the simulation of `checkpoint` collected one in each 40% of the maximal lag,
and a member counted as current for that lag after its `Earliest`. `f` members were silent, and messages took up to 40 ms. These are single runs, with the rates for each honest member and second:

| Members | A collector's random delay | Not current | Messages | kB | Signature checks |
| --- | --- | --- | --- | --- | --- |
| 101 | As today | 32 s of 60 | 1 | 2 | 10 |
| 301 | As today | 8.5 s of 60 | 1 | 6 | 27 |
| 1,000 | As today | 0 s of 12 | 2 | 46 | 111 |
| 101 | Up to a quarter of the lag | 0 s of 60 | 42 | 66 | 51 |
| 301 | The same | 0 s of 60 | 36 | 146 | 59 |
| 1,000 | The same | 0 s of 12 | 290 | 3,534 | 241 |

With long delays, a late collector ends every node's liveness at once. With short ones, many collect together, and the messages are of the order of a full poll's, with signatures in addition.
Delays between the two were not measured, and may suit a healthy group. By reading, only a live member signs, so a group could neither start nor recover from one gap without a new rule for witnesses.
The prototype was therefore not connected to `Poll`, and the marked test was not run against it.

## The sample is deleted

A weaker promise is no fix, so `live` now rests on `q-1` peers at every size, and the cost is accepted until one member can collect signed answers for all.
The expiry is the `q`-th latest of the peers' confirmations. That removes the sample, its two margins and the rule that widened it.
The limit of 64 requests a second, which had sunk the first attempt, is now derived: twice what the poll interval needs.

| Members | Requests a second with the sample | Now, at most |
| --- | --- | --- |
| 101 | 15 | 61 |
| 301 | 6 | 75 |
| 1,000 | 6 | 250 |

These are from `TestPollRateStaysBoundedWhenPeersFallSilent`, whose limits for large groups rose accordingly. Asking only `q-1` peers while they answer would save a third in a healthy group
and nothing beside `f` silent ones, and needs the widening rule again, so it was not kept.
