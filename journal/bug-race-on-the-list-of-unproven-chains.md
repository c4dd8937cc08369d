# A data race on the list of unproven chains

**Found by** a model-run check with the race detector, in 3 of 3 runs of the node's tests of restores. It was never released.

**Cause.** `AddEpochs` writes `unproven-chains` while the stopping node still runs `ProveChains`, which writes it too. Both used `unprovenChainsText` without a lock.

**Fix.** `storeUnprovenChains` holds `progressMutex`.

**Test.** `go test -race -count 2 ./internal/node -run 'OnlyBackup|TakesNoBackup|ArchiveFile|FilesAbove|GroupUsesTheRepl'`.
