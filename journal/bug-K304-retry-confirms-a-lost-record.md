# K304: a left-out member confirmed a retry with a lost record

**Found** by the combined scenario, whose checker then excused it, and shown again by a model-run check. A member was paused while the others restored without it.
On waking, it answered a retry with 200 and a record that the group had given up, so the publisher did not send it again. It also gave 409, and the outcome `delivered`.

**Cause.** A stored record counted as final. A recovery that the node has missed can give up any of them.

**Fix.** A lookup of ids that finds one returns only after a quorum has replied in the node's epoch, later than the lookup (`confirmEpoch`). The outcome `delivered` waits for the same as `dropped`.
If the epoch closes meanwhile, the request starts again in the next. The checker's exemption is gone.

The same mistake was in a batch that spans a closing: its delivered part kept its records, although the next epoch was a recovery that had given them up. That part is now published again, before the rest.
Any other result in a gap becomes 504.

| Option | Why not |
| --- | --- |
| Require a quorum of connections | A process that has just woken still counts its old ones. |
| Require that the node is live | That rests on a reply from before the request, and refuses a node that lags or lacks another sender's links, which can still publish. |

**Cost.** A repeated id takes a check of the time and a poll, which concurrent requests share. Without a quorum or trusted time, and at a removed member, it gets 503 instead of 200 or 409, as does the outcome of a delivered id.
`GET /v1/bulletins?sender=&id=&allow_stale=true` still reads the disk. New ids cost nothing more.

**Tests.** `internal/publish/recovery_test.go`. `TestOutcomeIsDroppedOnlyIfCurrentAndSettled` required `delivered` without a quorum, and a case of the checker's `TestRestoreOfTheGroup` required the exemption. Both now require the opposite.
`TestLoneRestartedNodeServesItsDisk` and `TestWipedBusySenderKeepsItsIDsWithoutFetchingThem` required 200 without peers, and now require it with a quorum.
