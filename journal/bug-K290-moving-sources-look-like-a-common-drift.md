# K290: correct sources and a liar look like a common drift

**Found by** more seeds of `TestSourcesThatMoveTogetherKeepTimeLiveWithinFaultBound`: 1 of 300, against none of 300 before [the changes to the rounds](time-at-all-sizes.md). Those altered the seeds' timing, and not the rule below. **Open.**

**How it showed.** Of four members, one had a source fault and then another a counter fault. 2.5 s after the second repair, a third claimed a drift. The group refused for 5.6 s, and resumed by itself. No answer was wrong.

**Cause.** A member states a drift while it is on probation and its samples' centers have kept one rate since the contradiction. Correct sources that move within their claimed error do that too.
So both repaired members stated one, and the liar made it `n-f`, which is [a common fault](holdover.md).

**Not tried.** State a drift only once the centers have moved by more than the claimed error. That would delay the detection of a real common drift of wide sources, and needs the sweeps of F220.
