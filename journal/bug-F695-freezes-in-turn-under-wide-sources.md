# F695: freezes in turn under wide sources looked like a common jump

**Found by** a sweep for [K2](bug-K2-peer-counters.md). With round trips of 40 ms, each machine in turn froze for 400 ms under sources of ±220 ms, which then narrowed together. In 15 of 600 seeds the group refused time for over 20 s.

**Cause.** The wide samples hid each freeze, so every envelope was 400 ms behind. Usually the first member to see a precise sample is vouched for by the others' wide ones.
If all poll within one round trip, all are suspect at once, and nobody can vouch. No timer ends that.

**Fix.** The pongs show each freeze when it happens. A node whose counter has stepped against `n-f` peers' within `max_round_age` is the faulty one. Unless it is in holdover already,
it widens its envelope and its earlier samples by the step, at most by the width of a sample, and drops its rounds. No seed of the 600 fails.

`f+1` peers would not do: `f` liars and one frozen member could then loosen the envelopes of the others. While that member counts among the `f`, it has `n-f` correct peers.

**Wrong guess.** A comparison of successive measurements alone left 9 seeds. A pong that a peer holds across the freeze overlaps both neighbors, but its own two bounds are then inverted.

**Cost.** One duration for each peer. A member with such a step refuses time until the next round, which it opens at once.

**Test.** `TestFreezesInTurnAreNoCommonJumpOfSourcesThatNarrowAtOnce`.
