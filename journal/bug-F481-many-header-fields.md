# F481: headers of many empty fields took a node to 1.2 GB

**Found** by a model-run check. 2,000 connections without a token each sent 7,000 empty fields, within the limit on bytes, and did not end the header.

**Cause.** net/http builds a map entry for each field while it reads. Only the bytes were limited, below TLS.

**Fix.** net/http reads every connection through `resumedStream`, above TLS, which answers 431 at the 101st field. It needs no parser: a read that net/http asks for
after 102 lines, and before it reports the request, belongs to the header. net/http keeps the rest of a read for a pipelined request, so no read has more than 102 lines either, and a header has at most twice that.

| Option | Why not |
| --- | --- |
| Count in the handler | The map exists by then, and the attack never ends its header. |
| Count where the bytes are counted | That sees only ciphertext under TLS. |

**Cost.** One count of line ends for each read. net/http runs the TLS handshake only for a bare `*tls.Conn`, so the stream now does that, with the same log line and the same hint for a plain request.

**Tests.** `TestHeaderFieldsAreLimitedAndLinesOfABodyAreNot`, `TestPlainRequestToATLSPortGetsTheReason`.
