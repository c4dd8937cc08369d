# Why honest relays were replaced under two phases

Problem: the p99 of `byzantine-mixed` at 61 nodes was set by changes of relay, nearly all of honest ones. A temporary patch logged each
member's complaints, claims, support and terms, and each block of a relay. [Witnesses](witnesses.md) have since replaced the claims and their budgets.

Times are in ms. Unless stated, runs have 61 nodes and 3,000 bulletins/s for 12 s on an otherwise idle 32-core AMD EPYC machine.
The draws matter as much as any change, so the counts say more than the percentiles.

## Causes

Three runs had 12, 1 and 2 changes, and a p99 of 1,211, 106 and 137. The first one collapsed at the start of the load:

| Cause | Changes of 12 | Evidence |
| --- | --- | --- |
| A false claim, 100 ms into an honest term | 7 | That is beyond the burst of four. A member that had complained itself was not charged, and up to 26 had. |
| Complaints of 32 to 41 members | 4 | One relay was faulty. The others were new, and their wait ended after 56 to 84 without any excess before it. |
| Claims of 23 honest senders | 1 | 97 into a term without a complaint. The likely cause: four cycles ended the warm-up, which took 60 from the running steps. |

It is a loop: each change leaves a larger backlog for a relay whose tree does not know the faulty forwarders yet. Changes 11 s into a run cost little: the p99 of their second was 58 to 74, against 55 to 75.

Without faults, 7 nodes on a loaded host had 3 changes in each of two runs of 8 s. Their floor was 0 to 2 and their cycles 2 to 5, so the excess reached 60 in small steps.
A cycle now includes the votes' wait for the start or the end of a stamp, which the floor did not.

## Options

| Option | Result |
| --- | --- |
| Add half a `stamp_window` to the floor | 0 and 1 changes at 7 nodes. But the floor also sets the timeouts of fetches and probes, and two simulated fault tests failed. |
| Add one `stamp_window` to the allowance of the summed excess only | No other timeout changes. But at 61 nodes the stalling relay kept its term for 1.3 s, 1.7 s and a whole run, against 0.5 to 0.7 s. |
| **That allowance is at least one `stamp_window`** | No change in three runs at 7 nodes, on a less loaded host. It differs only where the floor is below 4, so hardly at 61 nodes. |
| No burst for lone claims, with the first option | 3 changes in each of three runs, and a p99 of 131, 93 and 97. |
| Support a lone claim only 10 s after any change | It also removes the false claim that follows the first faulty relay. Rejected: after a crash, a censor of one sender would keep its term. |
| No burst, and a member that has seen a claim is charged even if it has complained | `partial-relay` had refusals in two of four runs on a shared host, against none of two. Only 9 to 14 of its 20 victims claim promptly, which is on the joint threshold. |
| **The same, but claims of over `f/4` members keep the burst** | See below. Liars could always empty the burst first, so the worst case of an omitted sender is unchanged. Six liars can still use it. |
| A step that begins in the warm-up keeps its allowance | A censor that wins a draw was replaced after 150, not 90. The victims of `partial-relay` still claimed against its honest successor. Removed. |
| The first 16 stamps of a term end no sooner than the predecessor's cycle and half a window | On an overloaded host, 27 of 265 early blocks missed their stamps, against 55 of 250. But a cycle includes that wait, so it grew from 14 to 42 over successive terms. A bound of two windows was not measured. Not kept. |

With the kept options, four alternating runs. The host took 3 to 44 s of processor time from each, so the p99 mostly shows that.

| | Changes | Changes for false claims | p99 |
| --- | --- | --- | --- |
| Before | 11, 1, 6, 8 | 5, 0, 4, 4 | 1,107, 98, 125, 140 |
| After | 3, 4, 3, 2 | 1, 2, 2, 1 | 143, 159, 104, 103 |

So the chains of changes are gone, and with them the collapses: 3 of 10 earlier runs had a p99 above 950. The usual p99 has not measurably fallen.

In the failing slow-link test of the first option, a batch that was accepted 0.1 s after the drop in bandwidth was still undelivered 10.9 s later. That was not traced.

## Not built

- **Claims that peers check at first hand**, by forwarding the batch. A peer cannot tell whether the relay may link a faulty sender's batch, and an omitted voter has none.
- **Doubling a claimant's backoff.** It changes nothing in the first 20 s, and needs a rule by which an honest claimant recovers.
- **Ignoring a late lower ticket.** Its owner would show it at the boundary, and split the group between two relays.

## What remains

- Over `f/2` liars that claim together still end up to ten honest terms about 130 ms apart (`frame-relays`). On a host that is short of processors, the backlog of those changes causes refusals.
- The first second has a p99 of 105 to 210: the load starts, and the stalling relay is tolerated until one stall exceeds the limit. Each stall also costs a missed stamp.
  While it stays below the limit, each second has a p99 of 80 to 120.
- After a relay that serves just a quorum, its victims need over 100 ms to catch up, and often claim omission against the honest successor. Once the burst is empty, they stay on the slow fallback for up to 10 s.
