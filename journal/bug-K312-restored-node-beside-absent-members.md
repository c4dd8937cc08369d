# K312: one restored node beside f absent members

**Found by** a model-run check. With one of four members down, a second one restored its backup, and the group delivered nothing. `837759b` continued.

**Cause.** A node on a copy needs `n-q+1+f` claims of intact state until all members have answered ([K90](recovery.md#false-claims-of-intact-state-k90)).

**Why the wait stays.** A is restored, D is silent, and B and C claim to be intact. A gets the same messages in two runs:

| Run | B | C | D |
| --- | --- | --- | --- |
| 1 | Honest | Honest | Down, with its disk |
| 2 | Honest, and has missed the last link | Has certified that link with A and D, and denies it | Restored too, and not yet started |

Run 2 is within the promises, since a marked backup does not count as faulty in a restore of the group, and the nodes may start in any order.

| Option | Result in run 2 |
| --- | --- |
| A quorum continues if it has every link that it reports | A sequence is issued twice. This is the model's mutation `IgnoreAbsentMembers`, which violates `UniqueSequence`. |
| The same after a timeout | The same: D's operator may take any time. |
| A recovery without D | A bulletin that D's backup has is declared lost for a missing answer. |
| B testifies that D was down before the loss | B may have been the one that was cut off. |

Only the operator knows which run it is, and `restore_without` is that statement. In run 1 it is needed at A alone, and causes no gap.

**Changed.** The status said that too many members were restored. It now shows the whole line to set, and says that a loss follows only in a restore of the whole group.

**Tests.** `TestRestoredNodeNamesTheSettingThatEndsItsWaitForAnAbsentMember` in `acceptance`. `TestGroupDeliversWithOneRestoredAndOneAbsentMember` stays marked.
