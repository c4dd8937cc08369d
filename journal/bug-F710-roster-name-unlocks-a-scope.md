# F710: a faulty member's host name unlocked internal addresses

**Found by** a model-run tester, on real processes, in a check of [K320](bug-K320-announced-addresses.md)'s fix.

**How it showed.** A public group had host names in its roster. One member announced a loopback port, and pointed its own name at `127.0.0.1`. The other nodes then sent TLS handshakes to that port. Without the change of the name they sent none.

**Cause.** A roster's name gave its scope as soon as it resolved, although its owner controls that. By reading, the check also passed each address that the book did not list. A member could thus replace its announcement twice while a node resolved the first.

**Fix.** A name gives its scope once a member has proved its key there. Every address outside the node's own rosters and settings is checked, except those of a successor that its operator applies.

**Cost.** In a private group with only host names, a restarted node dials an announced address only after one of its own dials has succeeded.

**Still open.** A member can point its roster name anywhere, with the roster's port, and an IP address that it has put into a roster gives its scope.

**Tests.** `TestAnnouncedAddressNeedsAScopeThatTheRosterUses` failed before. K320's fix had no test that the dialer obeys the check: `TestRefusedDestinationIsDialedOnlyIfTheOperatorHasSuppliedIt` is that.
On real processes, a private group still dialed an announced private address, and a public one still added a member with a private address.
