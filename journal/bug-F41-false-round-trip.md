# F41: one member's pongs crash every honest node

**Found by** an independent model-run check. Four members, one of which returns pongs whose ping is 73 years old. When an honest member
restarts, the quorum needs the liar, so its round trip becomes the estimate. The timeouts that derive from it overflow, and
`Finisher.startTimer` panics in `Int64N`. With a lie of one day, timers that started meanwhile stayed set, and timely publishes got 410.

**Cause.** `handlePong` computed the round trip from two values that the peer chooses, with no upper bound.

**Fix.** A sample is at most the lifetime of a pong (2.5 s with the defaults). The bound is at the source, so it covers every user: the
finisher, the pacer, the election, the fetcher and the lead time. A slower pong gives no time estimate either, so no new constant is needed.

**Options.**

- Check that the pong returns a ping that this node sent. A liar can return an old genuine one, so a bound is needed all the same.
- Ignore the `f` slowest reachable peers. With 20 of 61 down, that takes the median of the peers that the quorum needs, and makes every timeout too short between distant sites.
  A liar that the quorum needs can really delay each reply, so a bounded lie gives it no new power.

**Test.** `TestFalsePongCannotRaiseTheRoundTripBeyondItsLifetime` in `internal/clock`. Without the fix the estimate is 23 h 58 min.

**Cost.** None.
