# Holdover

## The problem

A node sees only the difference between its source and its counter. The earlier code guessed which one was wrong, with a latch, a counter check, a rate dispute, a drift check, anchor runs and a
filter for slow polls. Each guess was a bug in the mirror-image run: four rows of wrong time and seven stops. With `f` random clock faults at a time, 5 s apart, 27 of 100 seeds stopped the group for over 2.5 s.

## The decision

Two questions are now separate. *What a member signs* is the hull of both explanations, and decides correctness. *Whether its reading counts* is a policy, and a wrong answer to it costs width or a refusal.
[docs/time.md](../docs/time.md#holdover) has the rules.

| Choice | Other option | Why |
| --- | --- | --- |
| After the probation, the holdover time is the source minus a fixed offset | Carry it on the counter, as the prototype did | That widens by 2ρ and reaches `max_reading_width` in 21 minutes, so it needs a timer, which then believes a common offset. |
| A member keeps the hull after a slew or an invisible repair, until others decide or a reset | Drop it after a while | That only delays F193 and F237. The cost is a lasting verdict `holdover`, and intervals wider by the uncertain offset. |
| A fault is common if `f+1` members flag a *recent step* | If `f+1` are in holdover | `f` liars and one repaired member would stop the group. A step proves that its member counts among the `f` now. |
| For a drift, `n-f` members must be contradicted while their samples' centers still drift | Use the samples' bounds alone | Three counter faults in turn (F268) and a common drift (F220) contradict the bounds in the same order. Only the centers show that the second is simultaneous. They prove nothing, hence `n-f`. |
| A reading counts only with `f+1` vouchers or a return | Also once the envelope's allowance covers the source | That is a timer, and the tests of a jump with `f` members down require refusal. |
| A round that the source supports replaces the envelope at once | After the probation | The holdover time already keeps the earlier explanation. |
| The flags are in the low byte of the counter id | A new field | Stored synchronization logs and both verifiers stay as they are. |
| The checkpoints and their line stay | Only steps that cancel end a refusal | Every slew and every repair during an outage would need a reset. |

## Result

`TestTimeIsCorrectAndLiveWithinFaultBound` moves `f` faults among 4 to 13 members, 2.5 s after each repair. In 2,000 seeds no interval was wrong, and no member without a fault refused for longer than 0.7 s.
The package did not shrink: the return to the line stayed, and the stored state and the detection of common faults are new.

## Wrong guesses

- A dispute lasted while the intersection of all samples missed the rounds. A lie had narrowed that intersection, and 3 of 240 seeds kept a repaired node refusing. It now uses the newest precise sample.
- Any movement of the centers in one direction counted as a drift. Noise on a counter near ρ prolonged `bad_counter` in 2 of 2,000 seeds. They must now lie on one line.
- Readings that merely miss the holdover time ended a common fault. Wide sources had shared that jump unnoticed, and time was wrong. They must now miss it by their width.
- A line through the samples and the time before the fault counted as a return. A lasting drift is such a line, so its rate must be within ρ.
- With `f+1` members contradicted by a drift, one step back let the uncontradicted ones make a wrong round. They now join the holdover.
- A fault was common once `n-f` members' centers moved. Correct sources with one upstream do that within their claimed errors, and 28 of 120 such seeds stopped. Now a drift must have contradicted them, or a shift must match the step.
- A member that had missed a round could not vouch until the next one, which deadlocked after outages. Now only a lie by the same offset excludes it.

## What remains, and the runs that look the same

| Row | One run | The other run, with the same inputs at every node | Test |
| --- | --- | --- | --- |
| F49 | All sources jump by 4 ms, and are repaired while silent. Meanwhile the counters go from −ρ to +ρ. | They are not repaired, and the counters change 10 s earlier. | `TestUnrepairedSourcesThatImitateARepairStaySuspect` |
| F213 | All sources drift at −50 ppm from the start, and step to true time. | The counters are 50 ppm faster, and the sources are right, then jump by 4 ms and drift at +50 ppm. | `TestSourcesThatJumpAndThenDriftStaySuspect` |
| F268 | During a partition, each machine in turn freezes for 1 s. | Each source in turn jumps by 1 s, and the partition is 1 s shorter. | `TestSourcesThatJumpInTurnDuringPartitionAreRefused` |
| K2 | See [its entry](bug-K2-undetectable-lies.md). A drift that contradicts at most `f` members is among them. | Those `f` counters are outside ρ, and the others within it. | `TestUndetectedLiesAreBounded`, `TestRemainderOfRepairGivesBoundedError` |
| K3 | Each source lies only at its own poll, so one is faulty at a time. | All are right, and the true time is where they say: earlier samples were wide enough to allow it. | `TestErrorFromFaultsThatMoveWithinRepairDelayIsBounded` |

For F49 and F213, serving the hull would be correct in both runs. They stay open only because the second run must be refused. In F268 the hull is too wide to count.

## Rules and limits in detail

As built at `dd43ec01d`.

### Holdover

A member whose source and counter disagree cannot tell which is wrong, so it signs an interval that is right in both cases.

1. The **envelope** is the intersection of all adopted rounds, carried forward at ρ. It is never served.
2. A sample that misses the envelope or the earlier samples puts the member in **holdover**. Its **holdover time** is the time from before the fault.
   That follows the counter during a **probation** of `max_round_age` plus twice the time that the fault took to show. Afterwards it is the source minus a fixed offset.
3. Its reading is **suspect** until `f+1` other counted readings overlap the source, and while rounds or `f+1` counted readings miss the source. Then it counts, and covers both the source and the holdover time.
   A suspect reading after a single step also states the member's envelope, and counts among those `f+1` if that misses this node's.
   Members without an envelope, or that have already lied by the same offset, are not among those `f+1`.
4. A node refuses a round that misses its envelope, unless its source sides with the round. The round then replaces the envelope, and the node refuses only while its counter moves against its source.
5. After the probation, the holdover ends once the source overlaps the envelope and one of these holds. A **witness** is a member outside holdover whose counted reading overlaps the source.
   - The source's movements cancel, to within about 1 ms for sources of ±100 µs.
   - `f+1` counted readings overlap the source and miss the holdover time.
   - It has `n-f` witnesses, or `f+1` after 15 minutes.

A reading that rule 3 would make wider than half of `max_reading_width` covers the source alone, given `f+1` witnesses or readings that miss the holdover time.
The envelope and the holdover outlast a restart and a roster change. A reboot or a suspend leaves only the offset, and the last time as a lower bound. The holdover ends if that bound refutes the offset, unless the fault was common.

#### Common faults

A fault is **common** if one bundle shows that more than `f` members have just had a step, that `n-f` sources have shifted by the same step, or that a continuing drift has contradicted `n-f` members.
(From `f+1` on, the others whose sources drift also enter holdover, which keeps the rounds correct.) Those members stay suspect, so the group refuses.
No timer and no restart ends that. A member counts again:

- at once, if its source steps back to the holdover time;
- once its samples continue the line that trusted time followed before the fault, within 5 ms. That shows a slew, or a repair during an outage. It takes about a tenth of the refusal for samples 0.5 ms wide, and all of it or more from 10 ms on;
- once its samples have been wide enough to cover the offset for about 5 s for each millisecond of it;
- if a round of the others overlaps its source, or `f+1` readings do so and miss the holdover time by their own width.

Its readings cover the holdover time until rule 5 applies, so a false repair gives wide intervals, not wrong ones. Otherwise [reset the time](../docs/operations.md#reset-the-time), which also ends a lasting holdover.
That is needed if the sources jumped to the *right* time, if all but `f` machines froze together for equally long, after a [counter fault or reboot of nearly all members](../docs/known-issues.md) in one outage, and after a repair that the counters
cannot show: that of a drift with little steady time before it (under four times its duration), or one without a step during a change of their rates.

### Leap seconds

A node refuses if `f+1` sources announced one on the last day of a month, or the node had no round in the month's last 30 s. The refusal lasts from 1.25 s before midnight until the first round after 1.25 s past it. After an outage, both bounds grow by ρ times its length.

A source must announce a leap second at least 55 s ahead, and one that misses or smears it is faulty from then on. Whatever their settings, nodes hold a round in the last 30 s of each month.
With a poll period above 15 s, a node lengthens the month's last periods so that a poll falls about 45 s before midnight. It polls early only if it has missed that poll or a leap second
has voided its sample. Early polls are 5 s apart, and the delay doubles from the fourth failure in a row on. Four samples or a `RATE` end them.
