# F172: a key rotation undoes `set-address`

**Found by** a model-run tester, as the rest of F161. A member moved, every firm ran `set-address` without a restart, and the member then rotated its key. `roster fetch` wrote its old address
into the other firms' `roster_file`. In a second case, `FILE.addresses` was damaged, and following the error's advice recorded the new address as the replaced one.

**Cause.** `ExtendRoster` took the address of every changed member from the successor, also if the successor did not move it. `set-address` changed the roster before it stored its record.

**Fix.** A changed member keeps its known address unless the successor has another one than its own predecessor. `set-address` stores the record first. If the roster already has the
address and the record has no entry, the replaced address is unknown, and the confirmed one takes precedence over any. The tester's case with an epoch in between no longer failed after F161's last fix.

**Tests.** `TestKeyRotationWithoutAMoveKeepsTheKnownAddress` and `TestSetAddressThatIsRepeatedWithoutItsRecordOutlastsASuccessor` in `config`.

**Cost.** A firm that has missed a `set-address` no longer gets that address from a later key rotation. `replaced` in `FILE.addresses` can have `*`: a successor then undoes a later manual edit of that member's address.
