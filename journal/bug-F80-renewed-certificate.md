# F80: `subscribe` exits after a certificate's renewal

**Found by** a model-run tester. After the documented renewal of a self-signed certificate, the next reconnection failed with "unknown authority".

**Cause.** The CA file was read once.

**Fix.** `caFileTransport` reads it before each request. It keeps the earlier certificates, because the node loads the new one a moment later. Retrying verification errors would not have helped.

**Test.** `TestSubscriberTrustsARenewedCertificate`. **Cost.** One file read for each request. As before, removing trust needs a restart of the command.
