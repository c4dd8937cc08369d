# Time in large groups: narrowing, omitted members, and one round at a time

## Problem

Above 100 members, trusted time was 100 to 400 ms wide on separate machines, and votes wait for it. A member that a round omitted opened its own, which every node had to verify.
Under [a flood of rounds](bug-F232-flood-of-time-rounds.md) it could not, and busy hosts dropped different rounds. Figures are from the simulation in `internal/clock` unless stated.

## Narrowing

A bound holds if `f+1` members support it, so a node needs `f+1` honest pongs within their lifetime, and not one from every peer in each second. It pings a third of its peers in each `max_round_age`.
It answers their pongs, so three messages measure both directions, and as many peers ping it. An unanswered ping causes one more. The rule, and so the argument, is [that of small groups](time-narrowing.md).

| 130 members, round trips of 3 ms, rounds 210 ms wide | Width, p50 / p99 | Messages a node and second |
| --- | --- | --- |
| No faults | 7.1 / 7.6 ms | 20 |
| `f` precise lies | 7.5 / 9.0 ms | 20 |
| `f` send no pings or pongs, without the further ping | 9.3 / 210 ms | 15 |
| 1,000 members, no faults | 7.4 / 7.7 ms | 106 |
| 1,000 members, `f` send no pings or pongs | 7.6 / 8.1 ms | 129 |

| Option | Why not |
| --- | --- |
| Map all counters to the opener's | A two-faced opener shifts each member as it likes. |
| A random sample of peers, as in the freeze check | About a quarter of the messages at 1,000 members. But every stamp would rest on a probability, and on faults that do not move to the sample. |
| Narrower rounds through a tree | Six hops, by calculation 20 ms or more, and any faulty forwarder restores the width. |
| Symmetric pings, as in small groups | The upper bound is as old as the period, which needs 167 messages a second at 1,000 members. |
| Pings on any host | With 1,000 real nodes on 32 cores, a third of them pinged, too few to narrow. They now stop once a node needs 70 ms for `n` signatures. |
| Also no pings after a round of 1.7 s | On 100 machines, 1,000 members had a width of 9 to 14 ms under load, but 393 ms for 6 s after a tenth had restarted. One slow round stops the pings of all under this rule, so it was removed. That cause is inferred, not traced. |

## Omitted members

A round needs no nonce of this node if the node can bound its instant on its own counter. The delivery is an upper bound. For the lower one:

1. A valid reading and its anchor project one estimate, so they give the member's counter at its nonce, which precedes the instant. Its source has no part in that.
2. A pong gives the member's counter after this node's ping. If that is before the nonce, the ping precedes the instant. Otherwise the difference, with both drift allowances, is subtracted from the ping's time.
3. The node takes the `f+1`-th greatest of these. One of the `f+1` greatest is from a member without a fault, so the result precedes the instant.
4. The result is never after those pings, and is used only if it is within `max_round_age`. A member counts as faulty for longer than that after a repair, so an earlier fault of its counter cannot make an old round look new.
5. It must also follow this node's last reset. Otherwise a round from before a leap second could be carried across it. Reading the code showed that, and no test had.

The node then adopts the round as if the opener had been slow, and the same pongs narrow it. Any round has `f+1` honest valid readings, so the liars cannot prevent that.
An opener can withhold the round, so an overdue node asks three peers in each tick. This replaced the substitute rounds, the rounds of excluded members, and the logarithmic stagger that served them.

Carrying the earlier time forward would need no pongs. It fails for a member that has just started or whose source is wrong, and would keep a fault of the counter for as long as the omission lasts.

## Priority

With `f` silent members a round needs every other one, so hosts that cannot verify all rounds must refuse the same ones. They vote for the leader's, and while that is overdue for the designated opener's.
No flood completes a round there, so it cannot take the role of leader either. A node that has refused a bundle verifies it with its ready certificate.

| 130 hosts that need 2 s for a round, honest leader, requests refused | Before | After, 8 seeds |
| --- | --- | --- |
| `f` members each open a round every 4 s | 10 to 17% | 0 |
| They also send no nonces, and finish no round | 8 to 9% | 0 |
| They are silent, except for invalid bundles to one node | 46 to 64% | 0 |

Wrong guesses, each found by more seeds or by a real run:

- **The first seed that passed proved nothing.** Three of the next five failed. The leader waited for faulty designated openers, and up to 3.3 s for silent members after each omission. It now does neither on a busy host.
- **Two leaders persisted** among 1,000 real nodes for most of a minute. Rounds took 4 to 6 s, so each leader's own always looked newer. Rounds now count as concurrent if one began before the other was adopted.
- **Those two leaders also prevented lapses.** With one, two rounds in a row of 5.0 and 5.6 s cost 560 nodes their time. So rounds must overlap, unless verification is what makes them slow.
- **The leader is the wrong member to overlap them,** since it is the bottleneck. In the group simulator, 101 members need 2 s for a message to all peers, and start. They had time for 43 to 70% of a minute before all this (6 seeds),
  50 to 59% without overlap, and 15 to 40% if the leader opened its next round early. With the designated member's round beside it, they had 68 to 79%, or 56 to 72% since slow rounds no longer stop the pings, and open about 22 rounds in place of about 40.
  Not waiting a third of `max_round_age` after the last request gave 76 to 85%, for 30 rounds. Each takes 1,000 real nodes on 32 cores most of a second, so that was not taken.
- **Priority made cold starts worse.** Four rounds opened before any host knew their cost, and nodes then followed different leaders. On hosts that need 3 s, up to 45% of the next 40 s were refused, against 10% before.
  The designated member now opens the first round: 7 of 8 seeds refuse nothing, and the other 0.2%.
- **A vote phase that timed out discarded its votes.** With a round trip of 120 ms and `f` faulty forwarders, every first attempt failed just before its quorum. Late votes now finish it.

**What remains.** On hosts that need 2 s for a round, time lapses if the leader fails and the next designated opener is faulty too. A flood does not prolong that beyond the next honest one.
Priority depends on a measured cost, which small groups do not measure: their budget bounds a flood to a tenth of a core.

## Freeze checks

They were half of all messages at 1,000 members, and are unchanged. They come from the progress lines of open streams: one check of about 55 peers in 2 s at each node, whatever the load or the size.
A check needs replies that follow its own nonce, so no round or earlier pong can replace it, and a sample of under 32 cannot reach its probability.
