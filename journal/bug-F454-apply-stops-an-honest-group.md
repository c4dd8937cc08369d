# F454: `apply` stops an honest group

Found by a model-run check, on real processes.

| `apply` counted | Fix |
| --- | --- |
| A new host whose binary has another protocol | Its report names that protocol. The field is absent for protocol 5, so the reports of builds of that protocol stay equal, and an earlier build takes a longer report for an absent host. |
| A staged member without a time source | The consent uses `isContributing`, as the check of a successor does, and needs a source that answers. |
| Two staged members of three | `apply` needs `n-f` consents. The threshold that receivers verify is unchanged, since different views could seal only some members. |
| A staged binary whose `node --check` had begun to fail | A passed check lasts 5 s, and is repeated before the binary is executed. |

A check at each query was rejected: one that takes longer than the query's timeout would prevent every upgrade.

**Cost.** Two short processes every 5 s while a binary is staged. A fault in the last 5 s before `apply` still counts; that node then stays at `upgrade_required` and serves its records.

**Tests.** `TestNewHostOfAnotherProtocolCannotVote`, `TestUpgradeNeedsTheMembersThatTimeNeeds`, `TestMemberIsStagedOnlyWhileItsCheckPassesAndItsSourceAnswers`.
