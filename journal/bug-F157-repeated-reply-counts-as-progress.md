# F157: a lost archive file of which peers had only the start blocked every removal

**Found by** a model-run tester of the storage fixes.

**How it showed.** Members had lost files with different boundaries. Some never reported `history_unavailable`, and `apply` refused for good, also with `accept-history-loss`.

**Cause.** Each attempt fetched the start of the file again, and each reply counted as progress.

**Fix.** A reply is progress only if one of its chains starts at a link at which none has started since the node began to wait.
The highest fetched height would not do: it would miss a peer that returns with an earlier file.

**Tests.** `TestRepeatedReplyIsNoProgress` in `internal/node` covers the rule. `TestRepeatedReplyDoesNotEndTheWaitForHistory` covers its use in the node.

**Cost.** A waiting node remembers up to 131,072 chain starts, and then forgets them. An attempt with more than that still counts as progress.
