# K17: a connection flood delays a change of epoch

**Found by** reading, in a review of the epochs.

**Cause.** A new epoch makes new connections. The listener took 500 a second in order of arrival, so a member waited behind a full backlog: 8 s for 4,096 connections, with a handshake timeout of 4 s.

**Fix.** Each host may start 10 handshakes a second whatever the others do. Beyond the common budget, its further connections are closed at once, at up to 20,000 a second.
Connections from the node's own address still wait, since any number of members can share it.

**Options not taken.** A queue for each host would evict the members that share an address with the flood. Keeping connections across epochs changes the handshake.

**Test.** `TestMemberDoesNotWaitBehindTheConnectionsOfFloodingHosts` in `transport`, in simulated time. No flood was measured on real hosts.

**Cost.** Under a flood, members behind one proxy connect at 10 a second.

## A flood from many hosts

**How it showed.** Over 50 hosts, each within its own budget, exceeded the common one. The listener paused for each, and its backlog stayed full. Such a flood also evicted a member's handshake, since no host had more than one.

**Fix.** A node remembers two hosts for each member: the one that it last dialed, and the one from which the member last authenticated. They outlast a change of epoch.
Each member has its own budget of handshakes from those hosts, which bypass the throttle and have their own slots. The other hosts may pause the listener for at most half of the time, and are rejected beyond that.

**Option not taken.** Resolving the roster's addresses needs no state, but misses a member whose connections leave through a NAT.

**Tests.** `TestFloodFromManyHostsEvictsNoHandshakeOfAMemberOfThePreviousNetwork` uses real sockets, and fails without the fix.
`TestMemberDoesNotWaitBehindAFloodFromManyHosts` runs the listener on a full backlog from 250 hosts, and counts handshakes. It fails without the limit on pauses, and without the members' own budgets.
Its earlier form applied the bypass itself, so it passed whatever the listener did.

**Cost.** A host that the node does not know is sure of a handshake under a flood from 25 hosts, no longer 50. Handshakes can reach twice the earlier rate.

**What no listener can do.** A flood from a member's own address, or from a proxy that all connections pass, cannot be told from the member before the handshake. One above the rate at which a host can accept and close connections needs a firewall.
