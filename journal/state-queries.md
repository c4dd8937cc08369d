# State queries

"What is halted now?" meant downloading every halt: 182 MB and 12 to 26 s for 330,000 records. The targets at 10 million bulletins were one key in 5 ms,
and the latest of 10,000 keys in 100 ms. The first is met, and the second is missed by a factor of 1.7.

## The index

All entries are triples in the existing runs, and a commit only appends them to the memtable.

| Kind | Serves |
| --- | --- |
| Key, reference: ordinals | Searches and streams in delivery order, and one key in time order |
| Topic name: its first 10 bytes, and its hash | A prefix, as the union of up to 64 topic lists. More topics are scanned. |
| Series (a key within a topic): its highest time. A merge combines equal entries. | The list of all keys, and skipping each run that cannot have a key's last bulletin |
| Series: times in descending order | The last bulletin as of a time, with one seek |

Indexing a link of one bulletin took 605 to 722 ns before. It takes 707 to 848 ns without a key, and 1.5 to 1.7 µs with one of 10,000 keys (three alternating runs each, on a busy AMD EPYC).

Rejected:

- **The 40-bit label hash as a key's identity.** For a filter a collision costs one read, but here it would hide a key. A key is therefore 96 bits of SHA-256, unseeded so that all epochs agree.
- **A topic's name only when its list is new in the memtable.** That saves a map lookup, but a collision of two topics' hashes would drop one name, and so its bulletins from a prefix.
- **A series for each key without the topic.** The usual query has a topic, and would read through all of a key's prices to find its last halt.
- **A full rebuild for the links of earlier releases.** It would turn an unreadable archive file into unindexed ids, and so refuse publishes. The new kinds are added instead,
  and the manifest has the span that still lacks them. A search reads that span itself.

## Time order

It has no index of its own. Delivery order is close to time order, so a scan in the search's direction soon has a page of candidates. The time index then names the zones that can
have an earlier one. Rounds of 256 rows took 2.6 ms for one key, and rounds of 32 take 1.4 ms.

## The snapshot

A search in time order fixes each sender's last sequence at its first page. That one value keeps the pages consistent, makes the page token valid at every node, and is the position
from which a stream continues. A cursor would have served only one node.

With `as_of` there is no position. A stream from the snapshot misses the bulletins between `as_of` and now, and one from `as_of` misses a late delivery with an earlier time.
A faulty sender's times need not ascend, so no sequence separates the two.

## Why 10,000 keys take 170 ms

The benchmark scatters the keys' last bulletins over the whole history, so no two share a read. A profile of one search of the first version, with its ten pages:

| Part | ms |
| --- | --- |
| Seeks in the series, with their page reads | about 65 |
| Reading each candidate's row and link, to check the filters, the snapshot and the key | about 90 |
| Listing and sorting the series and the results | about 20 |
| Reading the rows and links again for the pages, and the digests | about 65 |

System calls were a third of that: five reads for each key. Each change was timed without HTTP, in four alternating runs on a virtual AMD EPYC at a load average of 30.

| Change | ms | |
| --- | --- | --- |
| None | 180 to 219 | |
| The plan keeps the encoding of each key's last bulletin, up to 4 MiB, so the pages read nothing | 148 to 179 | Kept. The peak RSS rose by 8 MiB. |
| A seek reuses its cursor and its page's buffer | 135 to 158 | Kept. With the first, a search allocates 29 MB in place of 60. |
| Skip the keys of a link whose series are already read | 147 to 173, against 146 to 183 | Within the noise, and dropped. |
| Compare entries inline in a seek | 138 to 170, in the same runs | The same. |

Through HTTP, three alternating runs gave medians of 169, 243 and 235 ms before, and 167, 168 and 174 ms after. As of a time they were 229 to 264, and 195 to 213.
The profile is now flat. Three reads for each key remain (a leaf, a row and a link), which take about 45 ms in the kernel alone. All reads of a node share one processor by design, so they cannot run in parallel.

Not built: each run could keep a series' first two entries beside the list of keys. That saves about 35 ms, so it too misses the target, and changes the index's format.
The target needs sealed segments that store the last records of each key together. That would also help a cold page cache, where the first version took 2.1 s.
