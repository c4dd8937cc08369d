# F420, F457 and T6: what decides whether a leap second has passed

**Found by** a model-run check with four processes.

| | How it showed | Cause |
| --- | --- | --- |
| F420 | At an ordinary month's end, 3 or 4 sources stepped by 1 s without notice. The group served that time for good. | A holdover took its possible leap seconds from the calendar, although rounds had ruled one out. No round cleared them, so a lasting holdover accepted such a step at any later time. |
| F457 | Correct samples of ±1.1 s across a real leap second stopped time until a reset. | They overlapped both time scales, so the track stayed on the old one, and the first precise sample looked like a jump. |

**Fix.** Once a round has decided a month's end, `applyAdoptedLeap` moves the holdover time to that round's scale, and clears its possible leap seconds.
A sample that overlaps two scales makes the track drop the earlier samples, and the envelope still checks the later ones. No field was added.

**Rejected.**

- Clearing the leap seconds only when a holdover starts leaves the lasting holdover, which the simulation showed to serve time 1 s off.
- Dating the possible leap second from the track's oldest bound would keep it open after a later sample has excluded it.
- The same ambiguity in the envelope, with rounds of over 1 s in a large group, needs no rule: the test passes without one.

**Cost.** After such wide samples, a common step of exactly 1 s is taken for the leap second until the first round. None otherwise.

**Tests.** `TestUnannouncedStepOfOneSecondAtMonthEndIsRefused`, `TestLastingHoldoverAcceptsNoLeapSecondAfterARound` and `TestWideSamplesAcrossLeapSecondKeepTime`.

## T6: two runs that no node can tell apart

The fault table promised a refusal if more than `f` sources miss a real leap second. Three of four that announced one and then did not step were believed.

- **Run A.** There is no leap second. All four sources announce one, and source 0 also steps. Three sources give true time throughout.
- **Run B.** There is one. All four announce it, and only source 0 steps.

Every sample, counter value and message is equal. T5 requires service in A, where a false announcement by more than `f` sources may cause only a short refusal. In B that service is 1 s off.
The hull of both scales would be correct in both, but nothing later separates the runs, so every stamp would stay 1 s wide until a reset. That is above `max_reading_width`, and a stop in effect.
Refusing only if some source has stepped would let one faulty member turn a common false announcement into that stop, and leaves the run in which all four miss it.

So the table now states the case. Sources that miss the announcement too, or fewer than `n-f` that miss the step, cause a refusal as before.
`TestMissedAnnouncedLeapSecondEqualsAFalseAnnouncement` compares the nodes' states in both runs.

**Review of this pair,** by a separate model-run check. The runs are equal. But only T5 requires service in run A: more than `f` sources announce falsely there, so promise 3 would allow a refusal in both.
The wrong second in run B is thus the price of surviving a common false announcement, and no impossibility. No other input helps, since a node reads no table of leap seconds.
