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
