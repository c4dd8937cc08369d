# F217: the cursor of a pending comparison lacks the effect of `after`

**Found by** reading the fix of [F209](bug-F209-cursor-ends-a-pending-comparison.md), which caused it. A package test confirmed it, and it was not run on real processes. **Fixed.**

**How it showed.** A subscriber sent `after` and `Quorate-Checksums` to a node that lacked one of those records. It stored the cursor of a progress line and resumed with that alone, as the docs allow.
It got the bulletins that `after` had excluded. The Go client was not affected, since it always repeats `after`.

**Cause.** While a comparison was pending, progress lines repeated the request's cursor, which was empty or older than `after`.

**Fix.** They have the stream's own cursor, followed by the sender, sequence and checksum of each pending comparison. A request with that cursor continues them, with or without the header.

**Option not taken.** A mere flag in the cursor would let a subscriber that resumes with the cursor alone skip the comparison, and so a bulletin.

**Tests.** `TestCursorOfAPendingComparisonIncludesAfter` in `api` fails without the fix. `TestCursorAloneContinuesAPendingComparison` and F209's test cover the comparison.

**Cost.** Such a cursor has up to 41 bytes more for each sender, so the limit of a request's headers grows by 256 bytes a sender, no longer 192. An earlier release refuses it with 400.
