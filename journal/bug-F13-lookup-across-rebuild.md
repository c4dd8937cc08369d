# F13: an id lookup that spanned a rebuild missed a delivered id

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** A batch repeated a delivered id while the index was rebuilt, and that id's record was damaged. The id was published again.

**Cause.** The lookup first asked the old runs for unindexed links, and found none. It then asked the new runs for the id, which list that link only as unindexed. A
search had the same two steps, and also kept its cache of time zones from the earlier runs.

**Fix.** A counter changes whenever a rebuild replaces runs. A lookup, and each round of a search, stream or export, is repeated if the counter has changed meanwhile. The zone
cache is valid for one value. A lock would have been shorter, but one slow read would then delay the rebuild, and the waiting rebuild all other reads.

The first version compared the counter only at the end of a lookup, so it could already have returned a later bulletin with the same id. `TestRepeatedDamageKeepsReadsAndCursorsExact`
showed that once on a busy machine. The lookup now compares it before each link.

**Test.** `TestIDLookupAcrossARebuildMissesNoID` in `internal/store` blocks the lookup in a read of an old run until the new ones are visible.

**Cost.** A few atomic loads a round, and two more row reads in each round of the search for an export's ranges. Not measured.
