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
