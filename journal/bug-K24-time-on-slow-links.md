# K24: slow links interrupt time

**Found by** the project's own list of limits.

**Open.** [The entry for F75](bug-F75-drop-in-bandwidth.md) has the cause and what was fixed. A downlink below the group's load was not tried.

**Test.** `TestGroupKeepsTimeIfALargeBlockMeetsADropInBandwidth`, an expected failure.

**Attempt.** In the simulator, every block from 128 KiB on was sent in shards, also on fast links, so that no uplink held over 1.5 copies of it at the drop. That test then kept time
for 3 of the seeds 0 to 5, against none. It was taken back: it only moves the drop at which time lapses, and each such block costs `n²` messages on healthy links.

**No pacing can end it.** A node learns of a drop only after it has written some bytes at the old rate, and a time message leaves behind those. For any such amount there is a rate
at which they take longer than `max_round_age`. The node must then refuse, and serves no wrong time.

**Other seeds.** `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` meets this bug for some seeds. Of the seeds 1 to 24, time lapsed for 6 with three phases and for 3 with two:
in each run in which one uplink had over 1.05 MB of blocks to send at 1 MB/s, and in no other. The marked test still lost time in each run with another seed.

## What else filled the uplinks

Traces of the same test, at 61 members and 1 MB/s, showed four loads besides the block's first copies.

| Load | Evidence | Change |
| --- | --- | --- |
| Repairs | Receipts are late after a drop, so the root wrote up to 22 further copies within 35 ms, and had a backlog of 3.2 s. One forwarder got 14 routes. | A repair adds at most 256 KiB to an uplink. Every member keeps the message, so the rest are references. |
| Forwarded copies | A forwarder whose probe was still under way wrote 0.9 s of copies. | It omits them once the probe has taken as long as on slow links. |
| Rounds | The blocked relay's anchor aged, 13 members took over at once, and each round then took 0.45 s in place of 0.25. | On slow links an anchor causes no takeover. |
| Probes | The relay sent three behind its block, and two more into the round that it needed. | It repeats none behind the block. On slow links none starts while a round is overdue. |

With these, the longest backlog of the seeds 0 to 39 was 1.5 s. Time still lapsed for 5 of them, for at most 0.3 s. Before, it lapsed for 3 of the seeds 0 to 19, for up to 1.1 s.
So lapses are shorter, and hardly rarer: eight copies of 130 kB take 1.05 s, the next round 0.25 s, and a round may have only 1.33 s left.

- **A limit of 128 KiB** left more repairs to faulty members. `TestPausedRelayCostsOneChangeAndAShortStall` then failed for 6 of 16 seeds, against 1 with 256 KiB and with no limit.
- **The same limit for proven forwarders** sent their overflow to the root: 8.8 copies in `TestRepairsSpareASlowRoot`. They now take at least half the fanout, which gives 8.2.
  Each of four such variants lost time for 1 of the seeds 0 to 19, two of them for seed 0. The figures for 40 seeds above precede this choice.
- **Rounds at a quarter of `max_round_age`**, with the limit of 128 KiB and earlier omission, left 2 of 40 seeds. They cost a third more rounds on every network, so they were not taken.
- **Not built: a priority queue in the transport.** Each copy has its own connection, and the kernel accepts all of it at once. **Nor stripes**, in which the root sends each child an eighth of a large block. They would remove the root's burst.

## Since omitted members take time from other rounds

The members with a backlog used to open rounds of their own once it had drained, and those overlapped. They now need [one ping's round trip](time-at-all-sizes.md#omitted-members).
The first case of `TestGroupKeepsTimeAndDeliversAfterADropInBandwidth` lost time for none of the seeds 0 to 35, against 2 of 28 just before. The marked test still fails: its backlogs last about 4 s.

**What no algorithm can close.** In the first run, none of a member's messages leaves for longer than `max_round_age`, while it receives rounds on time. In the second, its machine is frozen for an hour at the start of that period.
It then receives what was sent to it in the meantime, at the original intervals, and its own messages are again delayed. Its source is `system`, or lies by that hour. It sees the same inputs at the same counter values, and any interval that is right in the first run is wrong in the second.
The second run has one faulty member, whose `/v1/time` must still be correct or refused. So it must refuse in the first. A member whose downlink delays every round for `max_round_age` has no round that it may serve at all.
For any amount that a node writes before it learns of a drop, some rate makes the first run happen.

**The bound.** At 13 members, a stall of one, `f` or all uplinks for half of `max_round_age` interrupts no member's time, and after a longer one time is back within another half
(`TestTimeOutlastsAShortStallOfUplinksAndResumesAfterALongOne`). Smaller bursts, as with stripes, would still move the rate at which the marked test fails.
