# F676: the answers to a rejoin grow with the square of the group

**Found by** checking the last item of [K321](bug-K321-further-budgets.md), and the heap profiles of [K14](bug-K14-large-group-does-not-start.md).

**How it showed.** A node keeps each answer until it has merged it. With 64 false tips for each sender, the 100 liars of 301 took 89 MiB, and those of 1,000 would take 1 GB.
Without a liar, 999 answers with one lock of each sender took 84 MiB. Replies that nobody had requested could grow an answer too.

**Cause.** A tip is a bare claim, so none can be refused, and each answer had its own limit.

**Fix.** Each answer has an equal share of 16 MiB for the summaries of its lowest senders. The others wait in pages in the scratch file. An answer counts only once its last page is merged. The three cases take 3, 18 and 4 MiB.

**Options.** Replacing the tips by one that implies them all would need a request to every peer for every such sender. Sharing equal tips does not bound false ones.

**Tests.** `TestAnswersShareOneMemoryLimit` and `TestAnswerCountsOnlyOnceItsLastPageIsMerged` in `rejoin`.

**Cost.** The locks of a page are requested only once the earlier pages are merged. With a lock of every sender, that takes six passes at 1,000 members. No honest answer of 301 needs a second page without an attack.
