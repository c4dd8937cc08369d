# F861: `frame-relays` framed no relay

**Found by** a run of its scenario at 61 nodes on an idle machine, which failed `coverage` with no change of relay.

**Cause.** The first relay is faulty, and delays only as much as the members tolerate. It kept its term, so no honest relay could be framed.

**Fix.** A member sends no block until it has framed a relay. The terms then change until an honest member has one. `mixed` is unchanged, and `slow-relay` still has the slow first relay.

**Test.** `TestFramingRelayWithholdsBlocksUntilAnHonestRelayIsFramed`.
