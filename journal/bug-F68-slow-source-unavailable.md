# F68: a correct source with a round trip of 260 ms is unavailable

**Found by** an independent model-run check.

**Cause.** A query's timeout was the poll interval, 250 ms, although a reading may be 500 ms wide.

**Fix.** The first query, and each after a slow or failed one, waits for `max_reading_width`, up to `max_round_age`.

**Options.** With the long timeout always, one lost packet would leave the node without a recent sample. Overlapping queries would complicate the kiss-of-death rules.

**Test.** `TestSourceWithLongRoundTripGivesTime` in `internal/timekeeper`.

**Cost.** With the defaults, a silent source is named after 1.25 s instead of 0.75 s, and its return is noticed up to 250 ms later.
