# F467, F468, F511: clients stayed at a lagging node, ended at a proxy's page, blocked, or never resumed

**Found** by model-run checks with the three clients.

| Label | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| F467 | No client left a follower that was not live and still delivered, so its delay grew without a bound. | Each record reset the count of lines that are not live. | Only a live event resets that count and the retry delay. |
| F467 | All clients ended at a proxy's 404, and the Go client at a page with status 200, even with a second node. | They took it for a node's permanent refusal. | A foreign response selects the next node. It is transient once a node has answered; before that, the URL may be wrong. |
| F468 | A Java publish to a dead host blocked for 15 minutes. | `HttpURLConnection` has no write timeout. | Another thread writes, and each 64 KiB has 20 s. |
| F511 | A consumer alternated between two healthy nodes for good, if its position's records took over 4 s to read. | Each connection repeated all reads. | The node caches the checksums that positions have named, so each connection continues the last. |

**Options.** For F468, a timer that calls `disconnect` was rejected, since closing a TLS socket waits for a blocked write.
For F511, clients could double the allowed count after each rotation, but they would then leave a stale node late after a long outage.
The cache is one mechanism in place of three, and serves released clients too. With 18 quiet senders and 120 ms a request, the consumer resumes after 13 s.

**Cost.** The cache has at most 16,384 entries. A Java publish hands its body to another thread, and that of a blocked write lasts until TCP gives up.
A running subscription retries a proxy's permanent refusal, and logs each attempt.

**Tests.** `TestClientsSurviveTheSameFailures` runs one table against the three clients. `TestLanguageClientsPassTheirTests` has the stalled write,
and `TestComparisonsOnASlowDiskOutlastAFailover` the cache.
