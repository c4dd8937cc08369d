# F798: a stream outlasts its revoked token on a starved host

**Found by** a tester's record of clients' requests. It is open, and has no test.

**How it showed.** Three streams of one record at 61 nodes ended over a second after their token did, the two that were read by 1.66 and 2.86 s. Other tenants took about 30% of that machine, and it delivered 1,703 of 2,993 bulletins a second.
Smaller groups showed up to 1.8 s at load averages of 370 to 520. A record at 61 nodes that carried its full load had none.

**Cause.** Not traced. The times are the client's, which was starved too, so the delay may be in reading what the node had sent in time. Nobody has checked whether such a stream has a record from after the revocation.
