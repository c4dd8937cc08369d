# F83: the verifiers disagree on forms of --cutoff

**Found by** a model-run tester of the clients. `verify.mjs` refused a decimal comma, and `quorate verify` ignored an empty value and said VALID.

**Cause.** Two parsers, and an empty string that stood for an absent flag.

**Fix.** An empty value is a usage error. `verify.mjs` takes what Go's parser takes: a comma, further digits, a one-digit hour, and offsets up to 24:60. It applies the range after the offset.

**Tests.** `TestVerifiersAgreeOnTheFormsOfACutoff` in `evidence`, and `TestVerifyArguments` in `cmd/quorate`.

**Cost.** None.
