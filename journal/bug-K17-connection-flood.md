# K17: a connection flood delays a change of epoch

**Found by** reading, in a review of the epochs.

**Cause.** A new epoch makes new connections. The listener took 500 a second in order of arrival, so a member waited behind a full backlog: 8 s for 4,096 connections, with a handshake timeout of 4 s.

**Fix.** Each host may start 10 handshakes a second whatever the others do. Beyond the common budget, its further connections are closed at once, at up to 20,000 a second.
Connections from the node's own address still wait, since any number of members can share it.

**Options not taken.** A queue for each host would evict the members that share an address with the flood. Keeping connections across epochs changes the handshake.

**Test.** `TestMemberDoesNotWaitBehindTheConnectionsOfFloodingHosts` in `transport`, in simulated time. No flood was measured on real hosts.

**What remains.** A flood from over 50 addresses, from the node's own, or above 20,000 connections a second still fills the backlog (`TestMemberDoesNotWaitBehindAFloodFromManyHosts`, expected to fail). A firewall that admits only the members' addresses leaves the last.

**Cost.** Under a flood, members behind one proxy connect at 10 a second.
