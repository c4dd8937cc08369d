# F31: verify.mjs loses its output on a pipe, and exits with 0

**Found by** an independent model-run check: 74 of 850,000 records and no verdict.

**Cause.** The verifier never returns to the event loop, so `console.log` queued all output behind a full pipe. It ignores the error of that write.

**Fix.** Each line is written with `writeSync`, which waits for the reader. A failed write gives exit code 2.

**Tests.** `TestSecondVerifierGivesNoVerdictIfItsOutputIsLost` and `TestSecondVerifierReadsFromAndWritesToPipes` in `evidence`. The loss itself needs over 700 MB of output, and the check's script shows it.

**Cost.** A slow reader now slows the verifier.
