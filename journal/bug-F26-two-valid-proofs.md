# F26: two valid proofs for one sequence

**Found by** an independent model-run check. One liar of four withheld a ready certificate across a roster change, and published another body under the same sequence.
Under the first roster, both reports said "the group confirmed it" and that no other content can be confirmed.

**Cause.** A ready certificate makes a link unique within its epoch. It does not make the closing cover it: only confirming votes do. The reports did not tell the two apart.

**Fix.** A bulletin is confirmed by a confirmation certificate of its link or a successor, by a checkpoint that covers it, or by the closing of its epoch. Both verifiers
call any other *certified*, and name its sequences. Format version 1 is treated alike, because a liar can write its withheld proof in that version.

**Options.** Refusing such proofs would invalidate every file of the first release. A missing release time is the wrong test for an export: a confirmation in a later segment
gives no release, and still confirms.

**Test.** `TestReadyCertificateAloneDoesNotConfirm` in `evidence` runs both verifiers. The reports of version 1 are in `internal/report/testdata`.

**Cost.** A file of the first release gets a warning until the auditor has a closing, or a new export with a checkpoint. JSON has `proof.confirmed` and `export.unconfirmed`.
