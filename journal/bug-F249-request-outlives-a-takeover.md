# F249: an id that a standby reported as `dropped` is delivered by the primary

**Found by** reading the code for siblings of [F233](bug-F233-expired-after-a-fast-takeover.md), and then shown on real processes.

**How it showed.** The primary was cut off and admitted a request. The standby took over, answered `dropped` for its id, and was killed. The primary reconnected and answered 201.

**Cause.** Only a fence ended the queued requests. A process that learned of the takeover after the other had ended was never fenced. It opened again, found the id absent, and published it.

**Fix.** The process counts the certified opening entries of other processes with its key, across epochs. A request with an id is proposed only while the count is that of its first admission.
Otherwise it gets the id's record, 503, or 504 if a part of it was committed. From such an entry until its own next one, the node admits nothing.

**Test.** `TestRequestWithAnIDDoesNotOutliveATakeover` in `internal/node`, which fails without the fix.

**Cost.** A request with an id that was waiting during a takeover must be repeated.
