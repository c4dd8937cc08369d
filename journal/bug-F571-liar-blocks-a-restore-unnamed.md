# F571: a faulty member blocks a restore, and the logs name honest ones

**Found by** a model-run check of the fix of [F413](bug-F413-repairable-run-is-declared-lost.md), which had caused it.
All members had given up the same archive file. One offered the second link of the hole and never supplied it, or gave no valid answer. The restore did not end, and each honest log named only the other honest members.

**Cause.** A list of losses is final only once every peer has denied all its links. The log named only a peer that offered the first link of a hole. The closer named every peer whose list was provisional, and all honest lists were.

**Fix.** After 20 surveys without a repair, a node names each peer that has withheld a denial in one of them (`repair/stalled_list.go`). While its own list is provisional, it names no peer for a provisional list.
Ending the wait by a timeout was the other option. It would let a slow honest holder's links be declared lost.

**Cost.** None. The operators still have to put the named member into `restore_without`.

**Tests.** `TestListOfLossesIsProvisionalWhileAPeerOffersOneOfItsLinks`, `TestSearchingMemberNamesNoPeerForSearching`.
