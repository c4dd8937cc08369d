# F16: `dropped`, and then delivered

**Found by** an independent model-run check, with no fault: send a large batch, close the connection, and ask for the outcome of an id. The node says `dropped`, finishes decoding, and delivers.

**Cause.** A request counted as pending only once it was decoded, and one whose client had left was still published.

**Fix.** Each request gets an arrival number before its body is read. An outcome that finds no call with the id marks it, and a request that arrived earlier is refused with 503 once it shows that id.
A new request may publish it. A request whose client has left by the end of its decoding is not published.

The marks exist only while an earlier request is unread, and at most 32,768. Beyond that, the earlier requests are refused whatever their ids.

**Option not taken.** Letting the outcome wait for all uploads: one stalled client would block every answer.

**What remains.** A request that is still in the network or in a socket's buffer has not arrived. `not_after` bounds such a request.

**Tests.** `TestNoEarlierAttemptIsDeliveredAfterADrop` and `TestDroppedIDsAreBoundedWhileARequestStalls` in `internal/node`, `TestPublishIsAnnouncedBeforeItsBodyHasArrived` in `internal/api`.

**Cost.** One more lock and map entry for each request and id. An upload gets 503 if somebody asks for one of its ids meanwhile.
