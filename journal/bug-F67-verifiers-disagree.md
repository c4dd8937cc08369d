# F67: the verifiers disagree

**Found by** an independent model-run check: an honest export from a pipe, UTF-16, and three malformed rosters.

**Cause.** `verify.mjs` took a short read for the end of the file, and decoded only UTF-8. The rosters showed a wider gap: `quorate` took a missing or null member for zero, and `verify.mjs`
ignored addresses and called every fault invalid.

**Fix.** `verify.mjs` reads until it has the size, and decodes UTF-16. Both refuse an unpaired surrogate. Both exit with 2 for a malformed roster, and with 1 if only its signatures fail.
`quorate verify` accepts only the members that the encoder writes.

**Option.** A strict `ParseRosterFile` would be one function less, but could stop a node that runs with an edited file from starting after the upgrade.

**Tests.** `second_verifier_input_test.go` in `evidence`. It compares the verdicts on every single alteration of a successor's roster file.

**Cost.** `quorate verify` refuses a roster with a removed or null member, as the format always said.
