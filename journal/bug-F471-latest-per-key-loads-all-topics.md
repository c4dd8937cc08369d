# F471: `latest_per_key` with a prefix loaded every topic in one step

**Found** by a model-run check. Eight searches of a prefix with 3 million topics took a node to 692 MiB, and a lookup waited 8 to 15 s.

**Cause.** One step, which holds the time slice and the archive's lock, put every topic of the prefix into a map. Reading the code showed three more steps without a bound:
all series of one key, which has one for each topic; the topic names after a prefix of 8 to 10 bytes; and up to 256 links of a series, each perhaps a read of a bucket.

**Fix.** `index.ScanParts` reads a bounded part of all runs from a position, which can be within a key. The topics go into a bitmap of at most 2 MiB, in steps that alternate
with those of the search. The search reads the series of all topics until the bitmap is complete, so it costs at most twice the better plan. A step ends after any link that outlasts its slice.
The same run now has 54 MiB, and lookups of at most 20 ms.

| Option | Why not |
| --- | --- |
| Give the set up above 64 topics | A prefix of 100 topics would read every link of each key outside it. |
| List all topics first, in steps | Ten keys would wait for millions of topics. |
| Skip a series after one link of another topic | Two topics can share a series, so the answer could be wrong. |

**Tests.** `internal/store/many_topics_test.go`. The marked test read the map's size, and now counts the topics of each step. The search tests also passed once with steps that always end at once.
