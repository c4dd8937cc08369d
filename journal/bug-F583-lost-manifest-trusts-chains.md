# F583: a lost manifest makes a node trust links of retired keys

Found by a model-run check, on real processes. It was a regression of [F533's fix](bug-F533-own-links-count-as-unproven.md), and never released.

**How it showed.** A node had forged links from an earlier release, as in [K305](bug-K305-stored-links-of-members.md), and lost the manifests of the next epoch.
It served the forgery as records, proofs, searches and exports, even if it had already listed that chain as unproven.

**Cause.** A store without a manifest counted as new, so the node concluded that it had not known the closing, and overwrote `unproven-chains`.

**Fix.** The node trusts its chains only if both the next epoch's directory and `unproven-chains` are known to be absent. The adopted roster file is no such sign, since `roster_file` can supply the closing instead.

**Cost.** Two `stat` calls for each closed epoch at a start.

**Limit.** An earlier release's `data_dir` that has lost the next epoch's whole directory before the upgrade looks like that of a node which has missed the closing.

**Test.** `TestLossOfTheNextEpochsFilesProvesNoChain`.
