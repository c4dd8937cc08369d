# F421 and F422: a short common freeze gave early intervals despite evidence

**Found by** a model-run check with real processes and a substitute for the hypervisor's clock.

| | How it showed | Cause |
| --- | --- | --- |
| F421 | With `host_clock_device`, time, stamps and `time_file` were 398 ms early after a freeze of 400 ms. | The device only caused a refusal, and only above `max_reading_width`. |
| F422 | Three members with outside sources of ±50 ms were up to 44 ms early for 2 s after a freeze of 95 ms. | The check awaited the source's sample, but left it out of the bounds. After a failed poll it did not even wait. |

**Fix.** Outside evidence of a later time always widens `latest`, and a tolerance decides only between widening and refusing.

- Every interval ends at or after the device's reading.
- With `f = 0`, a check widens its answer to a sample from after the request, and waits for one also after a failed poll.
- With `f = 0`, a publish waits until its node's `earliest` has passed the confirmed `latest`. No member echoes a bulletin that was accepted after its own time, so the stamp is right
  however stale the voters are. The earlier wait covered only the sender's own vote: with the widening alone, 1 stamp of 19 was still wrong.

**Rejected.** Measuring the freeze as a jump of the device against the counter would not need the device to be right. But a step of the hypervisor's clock looks the same, and would widen time for good.

**Cost.**

- A device that is ahead widens every interval by its lead, and delays publishes by as much. One that is behind hides a freeze up to its lag.
- In a group of up to 3, each publish waits for about one width of trusted time more, and `/v1/time` ends no earlier than the node's own source does.

**Tests.** `TestHostClockWidensTimeAfterShortCommonFreeze`, `TestShortFreezeOfGroupWithoutFaultBoundGivesNoStaleTime`, and `TestCommonFreezeGivesNoStaleStampOrTime` with real processes.
