# F179: a faulty sender's chain gets an honest member paused

**Found by** a model-run tester, as a lead from reading. A package-level test confirmed it.

**Cause.** An honest member's push of a 2 MiB chain puts it over its budget, for half a second, or for 10 s while 20 peers flood. Pushes and blocks never overfilled the backlog, but a faulty sender could size one to fill it.
The next certificate, or one catch-up reply with that chain, then paused the member with its votes and time messages.

**Fix.** Blocks and supplies do not count toward the pause. While a backlog is full, further bulk messages are dropped. The current relay's backlog is as before, since nothing defers it.

**Option.** Dropping every reply above the limit would make repairs and catch-up wait for timeouts.

**Tests.** `TestChainOfAFaultySenderPausesNoHonestPeer` and `TestDeferredCertificatesPauseTheirPeerUntilTheyAreTaken` in `internal/admission`.

**Cost.** A certificate or a rejoin reply behind such a full backlog is lost, where it waited, so catch-up or a retry must replace it.
