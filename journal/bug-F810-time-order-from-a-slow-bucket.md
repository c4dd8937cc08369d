# F810: a search in time order of a bucket always failed

**Found by** a tester, on real processes, from the lead in [F472](bug-F472-sparse-export-stalls.md).

**How it showed.** Retention had moved 1,300 halts to a bucket, each in another segment. Each request to the bucket took 50 ms.
`quorate query --topic halt --order time` failed after the client's 2 minutes, without a record, and so did `time_desc`. The same search in delivery order succeeded.
The command has no flag for the page size, so it had no remedy.

**Cause.** Only a page in delivery order had a time limit. One in time order read 1,001 candidates, and then 1,000 results, with two requests for each link.

**Fix.** After 20 s, a search lowers its page size to the candidates that it has. That only narrows the window of times, so the remaining steps read just the links that can precede them.
The read of the results ends after another 20 s. Both leave a page token, which is valid at any node as before.
The search above now returns all 1,300 records in 409 s, on an overloaded host.

**Cost.** Nodes can end a slow page at different records. Each result is still read twice: keeping the candidates' encodings would halve the time, but bound nothing.

**Tests.** `TestPagesInTimeOrderOfASlowArchiveEndWithinTheTimeoutOfClients`, `TestSlowSearchesMatchBruteForceDuringDeliveriesAndRecoveries`.
