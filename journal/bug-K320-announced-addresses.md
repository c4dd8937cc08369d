# K320: nodes dial any announced address

Found by reading. A faulty member announces `127.0.0.1:PORT`, a link-local address, or a name that resolves to one, and every node opens TLS connections there.

Filtering the candidates is not enough, since a name resolves only at the dial. So the dialer asks the address book about the resolved address. An address that only peers have supplied must be public, or have a scope (host, link-local, private) that the node's own rosters or settings use. The scope of a host name in the roster is learned when it is dialed.

What remains: in a group on a private network, a faulty member can still name any private address. It learns nothing of the result, and chooses no byte of the handshake. A member of a public group that moves to a private address needs `roster set-address` at the others.

Test: `TestAnnouncedAddressNeedsAScopeThatTheRosterUses`.

**Marked test.** `TestFaultyMemberChoosesNoInternalDestination` shows what remains: an announced private address, and a roster name that resolves to loopback. It asks the address book, and opens no connection.
