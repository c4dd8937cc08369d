# F267: a waiting request outlives a takeover that the count missed

**Found by** a model-run tester, who broke the [fix of F249](bug-F249-request-outlives-a-takeover.md) in three ways.

**How it showed.** A primary was cut off with a request. Its standby took over, answered `dropped` or 410 for the id, and ended. The primary reconnected and answered 201, if:

- the roster changed after the takeover,
- the request was a retry that waited behind its first attempt, or
- the request waited for the end of a roster change.

**Cause.** The fix compared a count of takeovers with its value at the request's admission, which can be long after the arrival.
Only a running engine raised the count, and the links of a closed epoch reach the store without one.

**Fix.** A request records, before its body is read, the last incarnation that its process has had open. It is admitted and proposed only if this process signed every later
opening entry in the stored history, in all epochs. An entry that the store cannot read counts as another process's.
A process starts from the last incarnation on its disk, so its own restart is no takeover. That was wrong: see [F275](bug-F275-request-before-the-first-opening.md). Once fenced, it has no such incarnation until it opens one.

**Tests.** `TestRequestThatArrivedBeforeATakeoverIsRefused` and `TestRequestDoesNotOutliveATakeoverInAClosedEpoch`, in `internal/node`, fail without the fix.
`TestRequestOutlivesTheOpeningsOfItsOwnProcess` checks that a restart and a roster change refuse nothing.

**Cost.** A request that waits across an opening entry reads a few links. A request with an id that arrives before a process's first opening gets 503
if the disk lacked the last opening entry of the previous process, as after a disk loss.
