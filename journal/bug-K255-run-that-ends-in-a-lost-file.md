# K255: a run that ends in a lost file

A file proves its last links with trailing links that have no payload. A store holds no such link, so it cannot supply or prove the earlier links of that run, and a recovery declares them lost.

New files end between runs where they can, and a run is kept if any backup has its rest. [Runs across files](archive-trace.md#runs-across-files) lists the remaining cases.

**Next step.** Let a store keep a link without its payload, as a lost link that still connects a chain. Reads, proofs and fetches must then all handle it. That was not tried.
