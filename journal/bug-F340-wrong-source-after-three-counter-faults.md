# F340: one wrong source prolongs the refusal after three counter faults

**Found by** a model-run tester. **Open,** as a case of [F268](bug-F268-repaired-counter-counts-as-faulty.md).

**How it showed.** Three of four counters had a rate fault in turn, and the fourth member's source then stepped by 1 s. The group still refused time after 200 s. Without the step, it resumed after 16 s.

**Cause.** By reading, two nodes keep their references, so their correct sources are suspect. Each drops its reference only if `f+1` counted readings agree with its source.
Neither counts the other's suspect reading, so only one such reading remains.

**Fix.** None was tried. Two suspect readings that agree are also what a common drift gives. In the simulation, the group resumes within 10 s of the source's repair.

**Test.** `TestGroupToleratesAWrongSourceAfterThreeCounterRepairs` in `internal/clock` is expected to fail: the group refuses after 10 minutes.
