# F71: a handshake timeout does not wrap `os.ErrDeadlineExceeded`

**Found by** an independent model-run check, with a listener that never answers.

**Cause.** net/http has an error type of its own for that timeout.

**Fix.** `explainError` wraps every timeout of the transport, so a caller's own transport is covered too. Removing the handshake timeout would have left abandoned handshakes running.

**Test.** `TestHandshakeTimeoutWrapsErrDeadlineExceeded`. **Cost.** None.
