# F243: `roster apply` refused a key rotation of moved members

**Found by** a model-run tester, and reproduced on four processes.

**How it showed.** Two members had moved, and were connected to a third that had not restarted since. That one refused their key rotation with
`start the nodes of c at OLD_ADDRESS, d at OLD_ADDRESS`. The same command succeeded at a moved member.

**Cause.** The applier fetched a host's key statement only by dialing its address. A running node keeps the addresses of its start, and `roster fetch` copies those into the successor.

**Sibling.** A node that an earlier release has sealed collected the statements in the same way.

**Fix.** If the address gives no answer with one of the member's keys, the applier asks over the member's connection. The sealed node asks there first.
The statement is signed as before. A reply needs the nonce of its query, so an earlier statement does not count for a key file that has changed.

**Option not taken.** Reading `roster_file` again would depend on each operator having run `roster set-address`.

**Test.** `TestMovedMembersRotateTheirKeys` in `node`. The tester's script then applied the successor at the member that had not moved.

**Cost.** Two new peer messages. A connected member that does not reply delays the check by one block lifetime.
