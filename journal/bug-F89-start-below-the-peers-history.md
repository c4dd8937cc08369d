# F89: one reply can hold a wiped node's start

**Found by** an independent model-run check, as a lead from reading, and then shown on processes by a model-run tester: with `fetch_history = false` at all honest members,
a wiped node that asked the faulty one first answered `catching_up` for good.

**Cause.** A start from a checkpoint needs a certificate just below it. One reply without such a certificate moved the search 64 links down for good, or to the start of a short chain. If the honest peers had skipped those links themselves,
nobody could answer. The search also never went lower than that, so a longer run without certificates held it as well.

**Fix.** A confirmation above the checkpoint also proves a chain delivered, so an honest reply nearly always ends the search. The distance grows only after eight useless replies, each time by a factor of 64, and starts again when no peer can serve it.

**Test.** `TestRepliesWithoutCertificatesCannotHoldAStartBelowThePeersHistory`.

**Cost.** Seven more fetches where the honest peers have only a ready certificate above the checkpoint and none just below it.

The tester's script was adapted to the current id query, and given 100 starts in place of 25 to meet the faulty member three times.
