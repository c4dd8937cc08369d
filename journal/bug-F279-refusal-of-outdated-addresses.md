# F279: `roster apply` refuses outdated addresses with a wrong remedy

**Found by** a model-run tester, as a regression of F256's fix. Two members had moved, and then rotated their keys. The collector's node had not restarted since, so the successor had their old addresses.
`apply` at a restarted node said "start the nodes of c at OLD_ADDRESS".

**Cause.** Only the last epoch travels to the peers. To the applier, and to each node whose `roster_file` is not the collector's, the old address is a move.

**Fix.** The refusal stays, since by the code those nodes would otherwise dial the old address. Its message now names `roster set-address`, which needs no new signature.

**Option not taken.** Replacing the unmoved addresses by the applier's own. If the applier has the outdated ones, as in F243, that spreads them in the same way.

**Test.** `TestRotationWithOutdatedAddressesIsAdoptedAfterTheirCorrection`. The tester's script expects an adoption without the correction, and still fails. **Cost.** None.
