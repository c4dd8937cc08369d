# K343: a declared outage turned off the check of release times

**Found by** a review of the tests. `combined.toml` and the shortened scenarios declare an outage for their whole run, so that a slow machine may refuse requests.
That also excused every release time that was too early.

**Fix.** An outage excuses one only if no new record reached any honest stream for at least 1 s, within the 10 s before the record's first delivery.

**Test.** `TestOutageExcusesAnEarlyReleaseTimeOnlyWithAStall`.

**Buckets.** `TestCombinedFaultsKeepThePromisesWithABucket` runs the same draws with `archive_url`, without standbys or faults of the store. The harness does not list a bucket's records at a restore.
With periods of 1 s all four seeds failed `resumption`: an export of 60 to 100 files outlasted the harness's 15 s for a request. A trace showed an export pass over all files again and again, with
a listing and two downloads for each, in turn. The test uses 10 s.

**Timestamp tokens** are not drawn. Only commands on files handle them, and no node does.
