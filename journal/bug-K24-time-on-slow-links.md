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
