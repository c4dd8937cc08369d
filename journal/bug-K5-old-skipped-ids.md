# K5: skipped ids older than 25 hours count as new

**Found by** the project's own list of limits.

**Fixed** together with [F15](bug-F15-skipped-ids-count-as-new.md), whose entry has the cause, the rule, the tests and the cost: an id has no time limit.
