# F66, first half: a later epoch's synchronization log is invalid under the first roster

**Found by** an independent model-run check. Auditors are told that they can keep the first roster.

**Cause.** The log named its roster by digest, and carried no chain.

**Fix.** Version 2 carries the rosters, as a proof does. The framing is unchanged, so earlier clients still download it.

**Tests.** `TestRosterOfAnyEpochVerifiesTheSyncLogOfEach` in `evidence`, and `TestStolenKeyIsReplacedAndMembersChangeUnderLoad` in `acceptance`.

**Cost.** An earlier verifier exits with 2 on version 2. A proof of equivocation still carries no chain: each status would repeat all rosters for each accused member.
