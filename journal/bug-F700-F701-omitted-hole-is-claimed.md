# F700, F701: a member's list of missing links omits a known hole, so a recovery leaves it undeclared

**Found by** a rerun of a tester's random restores with damaged archives, on real processes without a liar: in 3 of 4 runs of one seed, also before the fix of F582.

**How it showed.** The group recovered, and all nodes answered 503 for bulletins that no member had. Only a second restore ends that.

**Cause.** The list omitted each hole whose bounds the store could not read, and the peers take an omission as a claim to have the links.

| Label | Why the bounds were unknown |
| --- | --- |
| F700 | The hole spanned the skipped links and the later ones. The search for its end stopped at its deadline after the first store's part, in every call. |
| F701 | The operator created the empty file during the ballots, so a read of the hole was unknown for 10 s. |

**Fix.** The deadline counts only after newly listed damage. A list that omits a hole for a timeout, or for a missing or changing file, is provisional and has every link, as in [F665](bug-F665-missing-file-is-claimed.md).
Other causes stay omitted, since no step would end their wait.

**Cost.** A recovery with a hole can wait 10 s longer, or for a file that the status names.

**Tests.** `TestHoleAcrossTheBaseIsListedAsMissing` and `TestListOfMissingLinksIsProvisionalWhileItOmitsAHole`.
