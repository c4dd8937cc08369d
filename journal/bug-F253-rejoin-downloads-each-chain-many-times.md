# F253: on a slow link a rejoin downloads each locked chain many times

**Found by** a model-run tester. Four faulty members of 13 each had the group lock 1 MB, withheld the ready certificates, and stopped voting. A restarted node at 400 kB/s
received 77 MB and was ready after 196 s. Until then the group delivered nothing.

**Cause.** A request for a chain is repeated after the reply timeout, whatever the chain's size. Each new query resets that backoff, and discards the replies to the earlier ones.

**Test.** `TestRejoinOnASlowLinkRequestsEachChainOnce` is marked as expected to fail.
