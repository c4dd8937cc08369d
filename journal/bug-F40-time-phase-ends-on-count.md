# F40: faulty members make every time round fail

**Found by** an independent model-run check. One member of four sent its nonce with a heartbeat that made it unreachable, and withheld its reading. At seven
members, one faulty member sent a reading without a nonce. Both times no round succeeded, so no roster change could remove them.

**Cause.** The opener compared counts: nonces with reachable members, and readings with participants. A response from outside the set took the place of an honest one.

**Fix.** The nonce phase lasts while a reachable member is awaited, and the same set says whether a member was omitted. Readings are admitted only from participants.

**Tests.** `TestNonceOfUnreachableMemberDoesNotEndPhase` and `TestReadingWithoutNonceDoesNotEndPhase`. Without the fix, 80% of the requests are refused in both.
Their first versions passed on the old code: in one the liar never got the request for a nonce, and in the other it opened good rounds itself.

**Cost.** None. F48 and F106 concern the length of the wait.
