# A publish was confirmed with a bulletin that a recovery had given up

**Found by** seed 1328 of `scenarios/combined.toml`. A member started from a checkpoint and fetched its skipped bulletins. The others then restored older backups without it, and their recovery gave those up.
After its return the member answered a repeated id with 200 and the old record, which no other member had. Its publisher would not have sent that bulletin again.

**Cause.** Only the lookup of ids above the skipped links applied the exclusions of a closed epoch.

**Fix.** The lookup below them ends at the retained head, and drops a match in a declared gap.

**Test.** `TestSkippedIDAboveTheRetainedHeadIsNew`.
