# K18: a publish with an id needs f+1 holders of the skipped links

**Found by** the project's own list of limits.

**Fixed** together with [F15](bug-F15-skipped-ids-count-as-new.md), whose entry has the rule, the tests and the cost. A node now fetches its own skipped links, and depends on its peers only until it has them.
[F138](bug-F138-invented-id-after-a-loss.md) is the case that remains.
