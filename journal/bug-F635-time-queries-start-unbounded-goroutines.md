# F635: one member's time queries start goroutines without a bound

**Found by** a tester, with one faulty member of four that flooded two others with the queries of the freeze check. It need not be the relay.

**How it showed.** The time sources were 20 ms away, and the host was shared. The table has two runs of each build, with the flooder as the relay and not.

| | Before | After |
| --- | --- | --- |
| Publishes of three clients in 6 s | 15 and 21, and 3 timeouts after 2 s | 93 and 94 |
| Peak memory of a flooded node | 106 to 131 MiB | 43 to 45 MiB |

**Cause.** A query can ask for a new sample of the source. Each such query got a goroutine with a ticker, until the sample had come.
Its sender paid only for a short message, and the current relay paid nothing.

**Fix.** At most 16 queries of a peer wait for a sample, and further ones are dropped. Keeping only the newest would make an honest
peer's query wait for two round trips to the source.

**Cost.** An honest peer that starts over 16 checks during one of this member's samples, and then needs its reply, gets that only after a repetition.

**Test.** `TestFewQueriesOfOnePeerWaitForASample`.
