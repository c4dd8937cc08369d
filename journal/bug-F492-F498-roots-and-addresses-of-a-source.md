# F492, F498: a source's second chain and second address

**Found by** model-run testers.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| F492 | Each NTS sample was rejected once a root had expired beside its renewal in `nts_ca_file`. | The key exchange kept the validity of the first chain that it found, at a trial time. | A server's time outside that period causes a verification at that time. | `TestExpiredRootBesideItsRenewalRejectsNoChain` |
| F498 | `ntp://localhost` failed for good where the name also had `::1`, and the server listened on `127.0.0.1`. | A UDP socket connects to the first address, whether or not a server is there. | An address that refuses a query, or lets three in a row time out, gets none until all others have failed too. The refused query is repeated at once. | `TestRefusedQueryIsRepeatedAtTheNextAddress`, `TestSilentAddressIsLeftAfterSeveralTimeouts` |

One timeout does not change the address. With a silent second address, each lost packet would cost further polls, and a sample counts for only two periods.
