# An auditor's roster that a restore has rolled back

**Symptom.** Under the roster of a recovery that a later restore had undone, both verifiers called honest later proofs `invalid`.

**Fix.** Evidence whose rosters supersede the verifier's gets `other_branch`, which is no verdict. `valid` would be wrong, since retired keys can sign a recovery with any floor.

**Test.** The vectors `proof-later-recovery.json`, `later-recovery.export` and `proof-equal-floor.json`.
