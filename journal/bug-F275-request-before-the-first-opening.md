# F275: a request at a standby that has just started outlives `dropped`

**Found by** a model-run tester of F267's fix, in five runs of five.

**How it showed.** A standby started on a disk that had the running primary's last opening entry. A request arrived before the standby was fenced, and its body was slow.
The primary answered `dropped` for the id and was killed. The standby took over, read the rest and answered 201.

**Cause.** A new process took the last incarnation on its disk for its own. It cannot know whether the process that opened it has ended.

**Fix.** A process owns no incarnation until it has opened one, as after a fence. Resetting the waiting requests at the fence would miss a standby that reaches no peer while the primary runs.

**Test.** `TestRequestThatArrivedBeforeTheFirstOpeningIsRefused` in `internal/node`. `TestRequestOutlivesTheOpeningsOfItsOwnProcess` expected the bug, and now begins its request after the first opening.

**Cost.** After any restart, a request with an id that began before the node was ready gets 503, even if its body ends later. One with a prompt body already did.
