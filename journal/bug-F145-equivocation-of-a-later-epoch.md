# F145: a proof of equivocation of a later epoch is INVALID under the first roster

**Found by** reading, during the fix of [F66](bug-F66-later-epoch-log-invalid.md). `quorate verify` with the first roster exits with 1 on a true proof of a later epoch, as if it were of another group.
A roster file that has the proof's epoch verifies it.

**Cause.** The proof names its roster by digest and carries no chain, unlike proofs of bulletins, exports and synchronization logs.

**Fix.** From epoch 2 on, the proof in the status has format version 2 and carries the rosters. Both verifiers merge them as for a proof of a bulletin.
`Roster.VerifyEquivocationProof` still takes only its own epoch, because its result names the sender by an index. `RosterFile.VerifyEquivocationProof` takes any, and returns the roster.

| Option | Why not |
| --- | --- |
| A route of its own, with a short proof in the status | The documented command takes the proof from the status, and would still give a file that is called invalid. |
| Exit with 2 for an unknown digest | The verifier cannot tell a later epoch from another group or an altered digest, which must be invalid. |

**Tests.** `TestFirstRosterVerifiesAProofOfEquivocationOfALaterEpoch` in `internal/report`, `TestProofOfEquivocationCarriesItsRosters` in `evidence`, which runs both verifiers, and
`TestFirstRosterVerifiesTheStatusProofOfALaterEpoch` in `internal/api`. The harness now verifies these proofs under the first roster alone.

**Cost.** While a member is accused in epoch `N > 1`, each status response has `N` rosters for it, about 38 KB each at 61 members ([F221](bug-F221-status-repeats-rosters-in-memory.md)). Earlier verifiers give no verdict on version 2.
A file that an earlier release wrote has no chain, and still needs a roster file with its epoch. The node's status supplies a new one for as long as the member keeps its key.
