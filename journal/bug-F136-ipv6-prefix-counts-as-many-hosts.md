# F136: one IPv6 host could flood the listener as many

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** The limits on inbound handshakes were kept for each address. With 250 addresses of one /64 prefix, a member's connection waited behind the whole backlog.

**Fix.** The /64 prefix is the host, for the rate and for the eviction of handshakes. Only the node's own exact address stays exempt.

**Test.** `TestAddressesOfOneIPv6PrefixCountAsOneHost` in `transport`.

**Cost.** Members in one /64 prefix share ten handshakes a second while the common budget is used up. A flood from many prefixes is still K17.
