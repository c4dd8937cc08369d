# F748: a stream kept three times the size of its header

Found by a tester, on real processes. It came with [F680's fix](bug-F680-headers-and-unread-responses.md), and was never released.

**How it showed.** 500 subscribers with headers of 17 kB, 8.5 MB in all, read the status first and then subscribed on the same connection.
32 got 429 for the limit of 24 MiB, as would any other request with a header above 4 KiB. On new connections all 500 were served.

**Cause.** While a connection with a token reads a header, its lease covers the copies that net/http makes. The lease could only grow, and a stream's request does not end.

**Fix.** A complete header lowers the lease to its size. All 500 are served.

**Test.** `TestStreamOnAReusedConnectionHoldsOnlyTheSizeOfItsHeader`.
