# K343: a declared outage turned off the check of release times

**Found by** a review of the tests. `combined.toml` and the shortened scenarios declare an outage for their whole run, so that a slow machine may refuse requests.
That also excused every release time that was too early.

**Fix.** An outage excuses one only if no new record reached any honest stream for at least 1 s, within the 10 s before the record's first delivery.

**Test.** `TestOutageExcusesAnEarlyReleaseTimeOnlyWithAStall`.
