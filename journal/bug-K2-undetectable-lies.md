# K2: more than f sources can lie without causing a refusal

**Found by** the project's own analysis. **Open**, and narrowed.

**Why no fix is complete.** In each case a node gets exactly the inputs of a run in which it must serve time.

| The lie | The run that looks the same |
| --- | --- |
| `f+1` precise lies within the others' error bounds | They are right, and the others are wide |
| A common drift below `max_drift_ppm` | The sources are right, and the counters drift within their bound. A node whose own source differs has one faulty source. |
| A common lie from a cold start, not before the archive's last stamp | The group was down for that long |

**Closed.** A node that has evidence now keeps it: across a roster change (F21), while the wrong time passes the archive (F22), against a restarted majority (F24),
through a second step in the same direction (F49), and across a leap second, which used to end the latch.

**Rejected.** Storing the reference across restarts. A restart is the documented way to accept sources that jumped to the right time, and after a reboot the counter says nothing.

**Test.** `TestMoreThanFaultBoundLiesAreRefused` is expected to fail, once for each row.

**Since [holdover](holdover.md).** Still open, with a tested bound. The earlier time is now stored.
