# K254: a recovery lists the missing links right after an import

**Found by** the cases of `TestImportKeepsARunThatABackupCompletesBetweenTwoFiles` with a closed epoch, in four concurrent processes with
`-run 'Archiv|Retent|Retired|Import|Restored' -parallel 64` on an overloaded host. Three of those eight cases left the first hole undeclared, and one declared sequences 20 to 27 lost.
Without the other tests, about 90 runs passed. No case with an open epoch had either result.

**Cause**, from the logs and the code, and not confirmed by a fix. `RequestAdoption` ends as soon as the import does.

- The index may still be rebuilding. `ListDamagedLinks` then omits the holes that it cannot describe, so the member seems to have their links.
- `repairDamage` may not have fetched the rest of a run yet. The member lists the run's uncertified links as missing, and so does the peer that has only the rest.

**Next step.** Keep `isAdopted` false until the rebuild has ended, and a repair of each hole has failed since the import.
