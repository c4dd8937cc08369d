# K25: faulty members can use up common budgets in a large group

**Found by** the project's own review, mostly by reading. [Its list](review.md#known-and-not-fixed) has the items. **Open.**

**Shown.** `TestFirstSecondOfAFloodStaysWithinOneCore` in `admission`: at 1,000 members, the bursts of 333 faulty peers are priced at 28 s of processor time before any of them is paused.

**Cause.** Each peer has a burst of 83 ms, and only the sustained rate is common to all.

**Not tried.** No fix was built. A common limit on bursts lets faulty peers empty it, and honest ones then lose the burst that a rejoin or a full window needs.
The other items were not reproduced. Memory was not measured again: `TestAbandonedLocksShareOneMemoryLimit` runs that attack, at 1,000 members only with a flag.
