# When a node is live

## Problem

The [independent check](independent-check.md) saw a node of 101 report itself live while it lacked a record that was 11 s old.
Its guess was that the answers of the poll after an outage had aged. That was one of four defects of the same kind:

- A node was live unless a poll showed otherwise. One poll began with a long catch-up reply, and the other with a lapse of
  the quorum or of trusted time. A slow disk, a slow downlink and omitted deliveries began neither.
- Answers never expired, and were not tied to a request.
- Both polls compared sums of heights, so new links of a busy sender hid a missing link of a quiet one.
- The first poll counted links in memory, which no subscriber can read.

With 4 real processes, `strace` delayed each sync of one node by 8 s. That node stayed ready throughout, while it lacked a
record for 15.9 s. In the simulator the old code failed all ten cases of `TestCurrentNodeLagsByLessThanMaxLag`.

## Choice

One poll runs all the time, and the flag is a lease: [the rule](../docs/architecture.md#the-lag-poll). Its age counts from
the request, so a delay anywhere, whatever its cause, only shortens it. The same run of 4 processes now gives 2.2 s.

| Option | Why not |
| --- | --- |
| Repeat the poll after an outage if it took long | It fixes one of the four defects. |
| Use the announcements of heads | They do not show their age, and those of a quorum take minutes at 1,000 members. |
| Put the heads in the time rounds | `n` heights in each of `n` readings. A sum is small, and hides a gap. |
| Ask all peers of a large group | 250 replies of 1 to 3 kB a second at each of 1,000 nodes. |
| 60% of a fixed sample of 64 | By calculation, `f` silent members would keep several percent of the nodes not live for good. |
| A sample that grows until the confirming peers lead by 20 | Chosen. It is 24 peers in a healthy group, and the honest peers always suffice. |

Only the last was built. A peer has one request in flight, so a node stays live without a gap if it reaches each reply within
half of the bound. The bound of 2.5 s leaves 1.25 s for that, twice the p99 of `kill-minority.toml` on a saturated machine.
The cost is that a long catch-up without a preceding outage is reported after the bound, and no longer after about 0.3 s.

## Traffic and false reports

One simulated node, whose peers answered at once, with 200 random rotations at each size. Requests a second:

| Members | All answer | `f` fall silent together: mean, highest | Only `f` answer |
| --- | --- | --- | --- |
| 101 | 15 | 32, 40 | 36 |
| 301 | 6 | 14, 22 | 44 |
| 1,000 | 6 | 13, 23 | 62 |

In none of the 600 cases did the silent peers interrupt the flag, or did `f` peers alone sustain it. Up to 100 members a node asks
each peer once a second. The poll has not run with 1,000 processes.

With 61 processes at 3,000 bulletins/s, on a shared 32-core machine at a load average of about 100, a temporary log recorded every
change of the flag. Every run is listed.

| Scenario | Expired leases | Result |
| --- | --- | --- |
| `steady.toml`, 10 s | 0 | Passed |
| `kill-minority.toml` | 0 | Passed twice, with catch-up in 6.8 s. The first run had an earlier rule for [the reply size](catch-up.md#slow-downlinks). |
| `partition.toml` | 0. The flag fell 60 times, for 3 partitions of 20 nodes. | **Failed** `availability`: 16 publishes got 429. At `26956f4`, before this change, 269 did. |
| `byzantine-mixed.toml --nodes 151 --rate 1000`, 20 s | 0 | **Failed** its p99 of 1 s with 1.4 s, as [it did before](independent-check.md). Every bulletin got 201. |

In `steady.toml` the poll raised the group's messages from 5.4 to 7.8 a bulletin, which is 120 a second at each node. The nodes used
17.9 cores with it and 19.5 without, and the p99 was 249 and 221 ms. An earlier run with it had 142 ms, so that machine could not show its cost.
