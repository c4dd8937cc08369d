# Deadlines and the outcome of an id

**Problem.** A sender that was cut off with a halt in flight delivered it when the network returned, up to 30 s later. The client had got 504, and its only way to
learn the outcome was a retry, which publishes the halt if it was lost.

## Where the deadline is enforced

These options were reasoned about, not built.

| Option | Why not |
| --- | --- |
| Voters reject a ready entry after a deadline in the batch | A certificate that was gathered in time can still be shown late, so the same case remains. Split votes block the sender, and the format and the model change. |
| Subscribers skip late records | The record still enters the audit trail, and members disagree on what is late. |
| The sender takes back a signed ready entry with an opening entry | It works only if no voter has locked the entry, and the sender cannot know that during the outage. |
| The sender signs the ready entry only in time | Chosen. No voting rule or signed byte changes. |

The ready entry names the stamp, so the sender checks both its trusted time and the stamp. A batch without a ready entry is dead as soon as its process says so: a
restarted process adopts only signed links. The answer therefore needs no quorum, and comes from a timer at the deadline. The batch's sequences have echo locks, so the
next batch needs an opening entry. All batches without a ready entry return to the queue in order, and the expired bulletins leave it there.

A bulletin that had waited for half of `max_stamp_width` used to end with 504. A neighbor's deadline could now cause that, so such a request starts again if all of it is queued.

## Starvation

An opening entry takes three cycles, and follows the previous one by at least 0.5 s. A client whose deadlines always pass in flight would stop the sender.

| Option | Why not |
| --- | --- |
| Batches of their own for deadlines | Later batches follow them in the chain, and are abandoned too. |
| A fixed minimal lead time | It must exceed the delay under congestion, 0.5 to 1.5 s, and then refuses every useful deadline. |
| A multiple of the measured delay | One outage inflates it, and a sender that refuses everything takes no new sample. |
| A lead time that doubles at each miss, and halves every 10 s | Chosen. It needs no estimate. |

In the simulator, with syncs of up to 40 ms and every batch at the shortest admitted deadline, the window was closed in 106 of 6,000 steps
(`TestShortestDeadlinesRarelyCloseTheWindow`). The cost is that one client's misses raise the lead time of the node's other deadlines, to at most twice a delay that really occurred.

## Dropped and unknown are one state

A wiped node cannot tell an id that it dropped from one that it never saw, and a client acts alike on both. So the node keeps no list. It says `dropped` if no request
has the id, an opening entry has settled everything earlier, and a quorum confirms that the disk is complete.

My first version searched the history with a time range. After a start from a checkpoint it refused even ids that the node had, since one bound covers the skipped
bulletins of all senders. It now relies on the 25 hours of own history that such a start fetches.

## Figures

Four nodes of `quorate dev` on a shared 32-core AMD EPYC, at nice 19 and a load average of 800 to 2,100, so they are very noisy. One run, in ms.

| Request | Go client, p50 and p99 of 150 in turn | Command, median of 21 |
| --- | --- | --- |
| No deadline | 9.5, 27 | 25 |
| A deadline in 2 s | 9.1, 25 | 26 |
| A deadline that has passed | 0.9, 5.5 | 18 |
| Outcome `delivered` | 0.7, 1.8 | 15 |
| Outcome `dropped` | 39, 49 | 55 |

`--jsonl` with 10,000 lines took 0.31, 0.37 and 0.25 s without a deadline, and 0.33, 0.35 and 0.32 s with one.

One client published 100 bulletins a second without deadlines, beside another with 300 a second, in four alternating runs of 15 s. None of the first one's failed.

| The other's deadlines | The first one's p50, p99 | The other's bulletins dropped |
| --- | --- | --- |
| None | 14, 175 and 31, 177 | 0 |
| Uniform in 0 to 100 ms | 11, 22 and 46, 261 | 24% and 87% |

The node signed three opening entries in those runs. The second share is the lead time at work on a slow host.
