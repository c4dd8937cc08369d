# F213: correct sources stay suspect after a drift

**Found by** the model-run tester of F193, whose fix causes it. **Open.**

**How it shows.** All four sources, with bounds of 5 ms, drift by 1,000 ppm for 40 s and then step to the true time. The group still refused time 330 s later. Before that fix it resumed in 0.3 s.
The same happens with bounds of 0.1 ms, 150 ppm for 20 s, and then a jump of 100 ms.

**Cause,** by reading. The undetected drift moves the reference, so the repair overshoots it. `isRepairedByStep` now requires the steps to add up to zero, and `updateFit` an overlap without the drift allowance.

**To try.** Accept a step that undoes at least the whole jump, and ends within the drift allowance. F193's fix stays meanwhile, since a wrong time is worse than a refusal.
