# F332: one wrong source after two repaired counter faults stops the group's time

**Found by** a model-run tester, in `d07cd95`, an attempt on [F308](bug-F308-refused-drift-resumes-after-stop.md). No release has it.

**How it showed.** Of four nodes, one froze for 1 s, and another's counter was 0.5% slow for 4 s. Then a third source was silent for 3 s, and returned 1 s ahead. All four refused time for the rest of the run.

**Cause.** The silent source made `n-f` members seem contradicted in one round. The attempt then kept counting that member while its source was wrong, so the node with the repaired counter never dropped its reference.

**Fix.** The attempt is undone. This refusal lasts, and needs only one fault at a time. F308's wrong time needs a lasting drift of more than `f` sources, and the attempt had closed one of its three cases.

**Test.** `TestGroupToleratesAWrongSourceAfterTwoCounterRepairs` in `internal/clock` fails at `d07cd95`.

**Cost.** F308's step back is open again, and two cases of `TestRefusedCommonDriftStaysRefusedAfterStepBack` are expected to fail.
