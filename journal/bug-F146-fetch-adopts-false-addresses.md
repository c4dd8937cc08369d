# F146: `roster fetch` adopts the collector's false addresses

**Found by** a model-run tester, after F123's fix. The change succeeded, each firm updated its `roster_file`, and the group halted during the next rolling restart.

**Cause.** A node filters only a successor without its closing. `roster fetch` added the closing and kept the unreviewed addresses, so the next start trusted them.

**Fix.** `roster fetch` applies the node's filter first, with the addresses that the node uses. A successor thus gives only added members' addresses, listed moves, and what the operator has set (F147).

**Test.** `TestFetchAdoptsNoUnreviewedAddress` in `cmd/quorate`.

**Cost.** An address that was edited by hand, and that the node has not loaded before the successor replaced the file, must be set again.
