# F313: installed copies that move unchanged members stop the group

**Found by** a model-run tester, as a remainder of [F298](bug-F298-correction-in-one-copy.md). A successor changed a limit and had wrong addresses of three of four members, who had installed it.
The applier corrected its own copy, `apply` succeeded, and all four nodes answered a publish with 503.

**Cause.** The check asked a member for its addresses only if the applied file changed or moved it. The correction had removed the moves, so it asked nobody.
It also omitted the applier's own `roster_file`, and a changed member with the same key that did not answer at its previous address.

**Fix.** The check asks each of those members over its connection, and reads the applier's own file. A conflict or a missing report counts as that member's fault.
The queries are cancelled once `n-f` members have passed, so `f` members that lie or do not answer neither block nor delay a change that the others pass.

**Options not taken.** Waiting for every answer lets one member delay each `apply` by a block lifetime. Counting a missing report as agreement lets a lost message stop the group.

**Test.** `TestApplyChecksTheInstalledAddressesOfUnchangedMembers` in `node`, in which one member sends no report. On four processes, the second `apply` is now refused and the group keeps publishing.
It adopts the successor if the firms have installed the corrected file.
`TestApplyChecksTheInstalledAddressesOfChangedMembersThatAnswerNoProbe` has changed members that do not answer at their previous addresses. It failed in 3 of 3 runs without that part of the fix.

**Cost.** Each check sends one query to each unchanged member. If fewer than `n-f` members pass and a connected one does not answer, the check takes a block lifetime.
`apply` may then refuse for a fault that has ended meanwhile, and the operator has to run it again.

**Limit.** The check does not see a file that a firm installs after it.
