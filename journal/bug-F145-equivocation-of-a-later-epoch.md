# F145: a proof of equivocation of a later epoch is INVALID under the first roster

**Found by** reading, during the fix of [F66](bug-F66-later-epoch-log-invalid.md). `quorate verify` with the first roster exits with 1 on a true proof of a later epoch, as if it were of another group.
A roster file that has the proof's epoch verifies it.

**Cause.** The proof names its roster by digest and carries no chain, unlike proofs of bulletins, exports and synchronization logs.

**Open.** No fix was tried.

| Option | Why not |
| --- | --- |
| A format version 2 with the chain | This is the fix. But the proof is part of every status response, which would then carry all rosters once for each accused member. It needs a route of its own. |
| Exit with 2 for an unknown digest | The verifier cannot tell a later epoch from another group or an altered digest, which must be invalid. |

**Test.** `TestFirstRosterVerifiesAProofOfEquivocationOfALaterEpoch` in `internal/report`, which is expected to fail.
