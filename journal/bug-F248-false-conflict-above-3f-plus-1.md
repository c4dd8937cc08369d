# F248: a correct member that lags reports `history_conflict`

**Found by** a model-run tester of the fix for F222, which caused it. In a group of 5 or 6, one member ran on a discarded branch, and two had skipped links. A correct member
whose heads lay in their gaps reported a conflict for 3 s, and told its operator to move `data_dir` aside, although other peers had its links.

**Cause.** That fix's rule 4 confirmed one contradiction if over `2f` peers contradict or cannot compare. That leaves fewer than `f` others only at `n = 3f+1`.

**Fix.** The rule counts those others. The status names both of its reasons.

**Test.** `TestOneContradictionIsNotConfirmedWhileFPeersMayAgree`.

**Cost.** In such a group, a left-out member whose link more than `f` peers lack needs one or two more replies to find its conflict.
