# Time in shared memory, and hardware clocks

**Problem.** A request for `/v1/time` takes a round trip to the peers, too slow to stamp each trade. A reader of shared memory asks nobody, so it must itself notice
everything that makes the node refuse: expiry, a leap second, a suspend, a freeze and the node's end. The target was 50 ns a read.

## The record

| Option | Result |
| --- | --- |
| Publish the clock's internal view | The reader would repeat the rules for rounds and leap seconds, and the format would follow each change of them. Not built. |
| Publish the confirmed interval between two counter values | Correct after any earlier freeze, but wider by the check's duration: median 32 ms against 16 ms with round trips of 15 ms, and a 99th percentile of 182 ms at 61 members on a busy host. Kept for virtual machines. |
| Publish the node's own interval once a check has passed | As narrow as the node's time: 16 ms, and 4.2 ms in those two cases. A freeze shorter than the check's tolerance would stay in it. Kept for physical machines. |
| The own interval, plus the hypervisor clock's lead over the last `max_round_age` | It would narrow virtual machines too, but depends on the age of all evidence inside the clock. Not built. |

The expiry is a true time, found by bisection on the view's own answers. That one comparison covers the round's age and leap seconds.

**Freezes.** The node's rule for `host_clock_device` tolerates a lead of `max_reading_width`, and relies on the peers for the rest. A reader has no peers. It uses the device as a second counter
and covers both projections, which needs no threshold. With the device's check removed, the harness reported 16 wrong reads for freezes of 20 ms, 1 s and 3 s. With it there were none in 5,351.

## The reader's clock

Measured on a virtual AMD EPYC (family 26) with other load.

| Way to read the counter | ns | |
| --- | --- | --- |
| System call for `CLOCK_MONOTONIC_RAW` | 271 to 289 | Kept for other processors than x86. |
| Go's monotonic clock | not measured alone | A daemon can slew it by 8%, so a record of 250 ms would be 20 ms wrong. |
| `RDTSC` | not built | It needs its own calibration, and ignores the kernel's change of clocksource. |
| The vDSO, through 15 lines of assembly | 28 to 30 | Chosen. |

The raw clock stops in a suspend. The counter's detection uses `time.Now`, which takes 53 ns. Two coarse clocks give the same difference in 11 ns.
A whole read takes 57 to 75 ns, which **misses the target**: the clocks take 40, and the copy of the record with its projection the rest.
One coarse clock with a cached boot offset gained nothing measurable (1.19 times `time.Now` against 1.13), and made a rare reader pay three system calls.

## The file

- **The node's end.** Expiry alone would serve for 2 s after a crash, and a test of a lock costs a system call. A robust futex costs the reader one load, and the kernel clears it.
- **A stopped writer.** With one slot and a sequence lock, SIGSTOP in a write would block every reader. Two slots never do.
- **A new file for each start** makes the header immutable. Readers look at the path only after a refusal.
- **Wrong guess:** that a lock ends with its process. A mapping of the same descriptor kept it until the kernel had freed the memory, and 194 of 200 immediate restarts
  were refused. With a second descriptor for the mapping, none of 1,000 were.

## `phc://`

A hardware clock states no error, timescale or leap second. Guessing TAI would be 37 s wrong for a hypervisor's clock, so the timescale is a required setting, as is the error.
The kernel's TAI offset and leap flags supply the rest. Without a daemon those are unknown, so there is no sample.
