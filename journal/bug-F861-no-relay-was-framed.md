# F861: `frame-relays` framed no relay

**Found by** a run of its scenario at 61 nodes on an idle machine, which failed `coverage` with no change of relay.

**Cause.** The first relay is faulty, and delays only as much as the members tolerate. It kept its term, so no honest relay could be framed.

**Fix.** A member sends no block until it has framed a relay. The terms then change until an honest member has one. `mixed` is unchanged, and `slow-relay` still has the slow first relay.

**Test.** `TestFramingRelayWithholdsBlocksUntilAnHonestRelayIsFramed`.

**Review by a tester: accepted.** At 7 nodes, the old behavior caused no change of relay in four runs, and so was `slow-relay` under another name. The new one caused a change in each of seven runs at 4 to 13 nodes.
No limit of the scenario has changed. With the threshold of complaints lowered to `f`, the old one still caused no change in two runs, and the new one 2 and 16.

Two weaknesses are older than the change. Both versions pass with that threshold, since the scenario has no `max_relay_changes`.
And `coverage` also counts the node's own withheld complaints, so it passed in those four runs without a framed relay.
