# F253: on a slow link a rejoin downloads each locked chain many times

**Found by** a model-run tester. Four faulty members of 13 each had the group lock 1 MB, withheld the ready certificates, and stopped voting. A restarted node at 400 kB/s
received 77 MB and was ready after 196 s. Until then the group delivered nothing.

**Cause.** A request for a chain was repeated after the reply timeout, whatever the chain's size. Each new query reset that backoff, and discarded the replies to the earlier ones.
The copies then delayed the next query's answers beyond their window.

**Fix.** The answer window, the nonce and the process id still decide which summaries count.

- The chain of any reply enters the pool, as the links of any block do. It is locked once a timely answer names its tip.
- The timeouts of a tip outlast a query, and their backoff rises to eight windows.
- A late reply makes the node measure its links, once for each query. A request is not repeated while the missing chains, at the size that their heights allow, can still be in transfer.
- Unless the links are slow and the round trip shows a queue, that allowance is at most one window, doubled at each attempt. Tips that only `f` peers report add
  to the allowance of other tips only in a first attempt on slow links.

| Members, faulty | Link | Locks | Before (the tester's runs) | After (polled every 5 s) |
| --- | --- | --- | --- | --- |
| 13, 4 without votes | One at 400 kB/s | 4 MB | 196 s, 77 MB | 20 and 25 s, 6.0 and 7.2 MB |
| The same, and they answer no lock request | One at 400 kB/s | 4 MB | Not run | 25 s, 7.3 MB |
| 13, 4 without votes | One at 400 kB/s | 8 MB | Not run | 50 s, 18.8 MB |
| 13, 4 without votes | All at 1 MB/s | 4 MB | 95 and 110 s, 90 and 106 MB | 10 s, 5.0 MB |
| 7, 2 without votes | One at 400 kB/s | 2 MB | 120 s, 45 MB | 10 s, 3.1 MB |
| 4, 1 without votes | One at 400 kB/s | 1 MB | 85 s, 31 MB | 10 s, 2.7 MB |
| 13, 4 without votes | Fast | 4 MB | 5 s, 4.8 MB | 5 s, 4.6 MB |

**A failed attempt.** With the measured rate as it is, the first case was still not ready after 60 s. Under load the probe reported about 1.5 µs for each byte on a link that needs over 2.5.
The allowance is now three times the measurement.

**Defects of the first version,** which a model-run review found by reading and showed in unit tests:

- A liar that reported a true tip before the honest peers answered got every retry, because the timeout and the query had the same period. No honest peer was asked in ten minutes.
  Now a peer that was asked in an earlier query is asked again only once all reachable peers have answered or the window has closed.
- While a liar was the only peer that could be asked, its empty replies accumulated allowed requests across queries. Unused ones now lapse after each pass.
- The chain of a reply to an earlier query was merged at the next tick, so a faulty sender could evict it from the pool first. It is now merged at once.

The final code ran with a new script: real processes, one link limited by `tc` in both directions, and a shared host of 32 cores. Each figure is one run.

| Members, faulty | Link | Locks | Before | After |
| --- | --- | --- | --- | --- |
| 13, 4 without votes | 400 kB/s | 4 MB | Not ready after 120 s, 47 MB | 14.6 and 15.4 s, 5.0 and 5.2 MB |
| The same, and they answer no lock request | 400 kB/s | 4 MB | Not run | 14.8 s, 5.0 MB |
| 13, 4 without votes | 400 kB/s | 8 MB | Not run | 27.4 s, 10.0 MB |
| 7, 2 without votes | 400 kB/s | 2 MB | Not run | 8.3 s, 2.4 MB |
| 4, 1 without votes | 400 kB/s | 1 MB | Not run | 5.0 s, 1.2 MB |
| 13, 4 without votes | Fast | 4 MB | 2.3 s | 2.3 s |
| The same, and they answer no lock request | Fast | 4 MB | 2.3, 2.5 and 2.5 s | 4.5, 5.0, 5.8 and 6.5 s |

**Tests.** `slow_link_test.go` in `rejoin`.

`TestSchedulesIncludeATree` in `sim` required forwarding with seed 49. The later retries changed that schedule into one in which only liars relay, and they use no tree. The other 19
such seeds below 1,000 still forwarded. The test now requires forwarding in each of four seeds, 49 included, in which an honest relay uses a tree, and at least three such seeds.
That review confirmed that liars send all 69 relayed messages of seed 49, and that the other three seeds give the same counts as without the fix.

**Cost.** A silent peer delays the first retry for a chain by up to 2 s, where it was 60 ms. On a slow link with a queue, the delay can be three times the transfer time of `f+1` windows.
After about ten attempts for one tip, which a liar can cause during a long catch-up, each request to a silent peer costs up to 16 s, where it was 2 s.

**Not changed.** A reply is still one whole chain, and does not wait in the supplier's fetch queue. The probe measures the uplink. If only the downlink is slow, or a slow link has no
visible queue, the number of copies can grow with the logarithm of the transfer time. Neither case was run.
