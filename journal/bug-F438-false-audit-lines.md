# F438, F412: false and lost audit lines

Found by a model-run check, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a failover, the primary's log named the wrong token for a sequence. | `publish` was written at the signature, and the standby gave that sequence to another bulletin. | It is written at the delivery. |
| An applied roster had only a `refusal` line. | The line followed the request's result, and the change outlasted its timeout. | An `attempt` line precedes each change. |
| A `submit` line was synced to a file that had just been moved away (F412). | The descriptor of earlier lines was reused. | Each write checks that the day's name still leads to its file. |

A line that revokes the undelivered sequences at the next start was rejected: it needs the log's tail, and keeps no more than the line at the delivery does.

**Cost.** A bulletin that is in flight when its process ends has no `publish` line, only its `submit` line. Each write of the log has two more `stat` calls.
A line that is appended while a tool copies today's file and then deletes it is still lost, and no writer can prevent that.

**Tests.** `TestClientsAlternateAndKeepTheirOrder`, `TestOperationNeedsItsTokenUntilItsRequestHasArrived`, `TestLineGoesToNoFileThatWasMovedAway`.
