# K14: 1,000 nodes on one machine never become ready

**Found by** the project's own runs: [the earlier work](large-groups-on-one-machine.md). **Open.** No group of real processes was started, since the machine was shared.

`TestLargeGroupStartsOnOverloadedHosts` in `sim` gives 101 members a cost for each message. Their time lapses, the relay changes, and they are not ready after a minute. Memory is not simulated.
