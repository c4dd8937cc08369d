# F580, F581: a missing archive file returns, or is given up

Found by a model-run check of F576's fix, on real processes.

**F580.** If the operator put the missing file back during a search, the restore declared its bulletin lost: in 4 of 5 runs on a bucket, and 1 of 5 on a directory.
The search read the files of one listing, and then found no gap in a later one. It now fails, and so repeats, if a file of the unfound links has appeared since its listing.
The cost is one more listing for a search that ends without its links. The same race in `startImport` is untried.
`TestSearchDoesNotEndWithoutAFileThatHasReturned` shows it.

**F581.** `archive_unavailable` kept naming a file that the operator had given up, so the restore looked stuck. The store reported the first cause of the first unreadable file.
Each read now replaces that cause, and a missing or unreadable file of any epoch precedes an invalid one, for which no restore waits. `TestStatsNameTheNextMissingFileAfterOneIsGivenUp` shows it.
