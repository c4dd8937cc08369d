# F572: a node that is restored alone waits for a missing archive file

**Found by** a model-run check of the fix of [F522](bug-F522-F523-missing-archive-file.md), which had caused it.
One member of a healthy group restored its `data_dir`, and one newer file of its `archive_dir` was missing. It stayed at `catching_up`, although its peers had every link. Before, it was ready within seconds.

**Cause.** Each marked directory waits for a gap between its files. It does so before it starts the engine, which would learn that no recovery follows.

**Fix.** The import crosses the gap, as it used to, while `n-q+1+f` peers report that they have caught up and vote. The rejoin of a copy needs as many, so `f` false reports end no wait that a recovery needs.
The other option was to start the engine first. Its links would then precede those of the files, and end the adoption.

**Cost.** None. A peer whose time source has failed does not count, since its report hides whether it has caught up.

**Test.** `TestSingleRestoredNodeFetchesTheLinksOfAMissingFile`.
