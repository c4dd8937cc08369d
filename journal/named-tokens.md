# Named tokens: rights, the audit log and fair shares

Any token could publish any topic, nothing recorded which one did, and one client's upload delayed all others.

## Rights

The limits follow the token on its line, so one atomic file has both, and an earlier release refuses such a line instead of granting everything.
A token that is on an invalid line, or on two lines that differ, is refused on all of them. `token add` used to insert at the top and `prune` to keep
only the top, which would have made a desk's token the operator's default and revoked every desk. Both now work within one name.

The zero role of a route requires the right to read every topic. A route that admits a token with read topics must declare it, and
`TestNoEndpointReturnsARecordBeyondTheReadTopics` fails until it lists that route. The topics are part of the store's filter, and not a pass over its result,
which would have given short pages and a wrong latest record for a key. Exports and links are refused, since they have whole batches.

Three paths were less obvious. The cache of stream lines needs the read topics in its key. The checksums of a stream are 48 bits of the digest of any record,
which confirms a guess of its content. And the Go client took a stream without a filter of its own to be consecutive, so the response says that it is filtered.

## The audit log

| Option | Verdict |
| --- | --- |
| A line for each response | A client that sets a 1 ms timeout would publish without a line. One line for each request is also as large as the archive. |
| A sync, or a write, before the response | It adds a wait for the disk to each publish. |
| A line for each token's run in a batch, when that is signed (chosen) | One append under a mutex for each run. The write overlaps the voting. A dropped batch leaves a line that a later one replaces. |

## Fair shares

Four members on one shared 32-core AMD EPYC with a load average of 30 to 160, and data in memory. One token publishes 50 bulletins a second, open-loop, with a median of 5 to 8 ms.
Two connections upload batches of 10,000 bulletins of 200 bytes. Each row has three or four runs.

| Design | Median with the upload, over that without | Uploaded a second |
| --- | --- | --- |
| One token for both, so first in, first out | 4.7 to 8.0 | 133,000 to 185,000 |
| Start-time fair queueing alone | 3.9 to 13.9 | 61,000 to 181,000 |
| And 128 KiB in flight beside an interactive flow (chosen) | 1.23 to 1.33 | 68,000 to 77,000 |
| 64 KiB | 1.02 to 1.24 | 42,000 to 45,000 |
| 32 KiB | 0.98 to 1.16 | 21,000 to 24,000 |
| 16 KiB | 0.96 to 1.22 | 13,000 to 14,000 |

The order of the queue alone gains almost nothing here, because the wait is in the congestion window, and a member's batches are delivered in order.
It matters once the queue is long. The bound applies only while another flow is interactive, so one token, or several that all upload, keep the whole window.
The bound is in bytes, so between distant members it costs more throughput than the latency needs. That was not measured. A bound that follows the delivery time would avoid it.
