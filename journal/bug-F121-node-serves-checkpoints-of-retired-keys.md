# F121: an honest node exports a checkpoint of retired keys

**Found by** a model-run tester, after F27's fix. One faulty member with a quorum of retired keys answered a search with a checkpoint dated after the closing.
Honest nodes stored it, passed it on, and wrote exports that both verifiers called invalid.

**Cause.** F27's bound was in the verifiers only.

**Fix.** A node applies the verifiers' own rule, `RosterFile.CheckCheckpointBounds`, to a peer's offer, to a new checkpoint and to each slot that it reads. The last covers one that it stored before it knew of the closing.

**Test.** `TestCheckpointBeyondTheClosingIsNeitherServedNorStored` in `node`.

**Cost.** None.
