# What the node may conclude from a lock

**Problem.** With three phases, a certified link was final, and a sender could withdraw a batch alone. With two, a lock can be outranked, and any relay can link a signed batch.
Each of these readers relied on the old facts. The options were compared by reasoning, and none by measurement.

| Reader | Rule | Rejected |
| --- | --- | --- |
| Checkpoint witness | The statement must cover, by height, the least of the member's answers to "locked by `Earliest` and still held". | One snapshot, as before: an outranked lock blocks the collection until the chain grows past it. The latest answer alone: it includes later deliveries, so under load it is always ahead of the collector. Comparing sequences too: the digests already prove that the heads are on the chain, and a rival can have fewer bulletins. |
| Refutation of a checkpoint | `q` earlier votes, or an expiry before `Earliest`. | The `(f+1)`-th latest plus a lifetime: a round can now lead its votes, and the expiry is the earlier bound in both protocols. |
| Vote audit | Only the member's vote in a confirmation certificate, for a link that its disk lacked, or its own batch of a later incarnation. | Echo votes follow no sync. A ready vote without a quorum proves nothing either, since a rival may have replaced the lock. A confirmed link is never outranked, so the audit needs no rounds. |
| Freeze check | A block shows that its round, less the voting time, has passed. | The round itself: one honest relay's lead and `f` liars would make a node doubt its time. |
| Deadlines | A batch that has left stays pending until it, a later opening or a closing is delivered. | A 410 at the deadline: a sender that receives nothing still has its batch delivered by the others, in time. |

**Wrong guesses.**

- A delivery could precede its own `interval.latest` by `stamp_window`, so a faulty relay could give a later bulletin the earlier interval. Widening the margin of the
  guarantee was the first answer. A ready vote now waits for the end of the stamp, which an honest relay places at the block's arrival.
- The sender took every undelivered batch for an orphan when it opened again. One whose confirmed link waited for the order across senders could then be both dropped and delivered.
- `stamp_window` was bounded only by `max_stamp_width`. From three quarters of `block_lifetime` on, each block would expire before it arrives.
