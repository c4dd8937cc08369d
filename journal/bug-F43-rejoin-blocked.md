# F43: a rejoin waits for good for chains that it would never lock

**Found by** an independent model-run check, in three ways, each of which stopped a group of four.

- A liar split the locks, showed one node the certificate of the shorter branch during its restart, and exited.
- With no liar, a cut-off relay kept locks of an old incarnation, and the others crashed with a certified, undelivered opening entry below them.
- A peer reported two tips of a fork. A liar evicted each chain from the pool before the other arrived.

**Cause.** An answer counts once each tip's chain is held *above this node's head*. A chain that the head contradicts never is. It would end when the peer
learns of the certificate, but a rejoining node does not pass that on. And each reply reset the list of missing tips, although it has only one chain.
The model drops contradicted locks in a merge, so it had neither wait.

**Fix.** A tip is skipped once the peer's reply proves, by its digests, that the tip's ancestor one above the head has another predecessor. No timeout skips a tip.
A reply keeps the progress through a peer's tips, as long as the peer still locks the missing ones.

**Options.** Pushing the certificate during a rejoin makes the wait depend on each peer's taking it, and adds traffic that a liar can trigger. After the rejoin,
the finisher spreads it anyway. Adding the incarnation to each tip would let a node skip forked tips without their chains, but does nothing for the first two cases.

**Tests.** `TestRejoinSkipsATipOnlyOnProofThatItsHeadContradictsIt` and `TestRejoinNeedsNoTwoChainsOfAForkInItsPoolAtOnce` in `internal/sim`. Both fail without the fix.
The check's faulty member was rebuilt without a field of the id query that no longer exists, which these attacks do not use.

**Cost.** None. Each peer that reports a contradicted tip is asked for its chain once.

**On two phases** (K347), the eviction is `TestRejoinMergesAForkInEitherOrder`. It fails if a tip counts only while this node locks that very link. The first test fails without the proof of a contradiction.
