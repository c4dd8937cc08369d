# F123: the collecting firm sets every address unseen

**Found by** a model-run tester, after the fixes of F47 and F98. The collector falsified the addresses of both epochs in the successor's file, so the review listed no move. The group halted at the change.

**Cause.** A node took all addresses of that file, but the firms review only its differences from its own predecessor.

**Fix.** From a successor without its closing, a node takes only the addresses of added members and the moves that the review lists. Each other member keeps the address that the node has used.
`addresses.json` in `data_dir` has those, so the rule also holds at a start with that file, where 84cf6bb had the bug too.

**Option not taken.** Each firm could check its own address when it signs, but the collector can send each a different copy.

**What no fix can reach.** A node on a new disk has only its keys and the file. In one run the collector is honest, and the members are at the file's addresses. In the other it has written the same bytes, and the members are
elsewhere. The node's inputs are equal until a peer answers or dials, and in the first run it must dial, since a firewall may let only one side do so. So it dials in the second too. Signing the addresses would
tell the runs apart, but is another roster format, and would need every firm's signature for each move. A false address cannot pass the handshake, and the node joins once the others dial it, or after `roster set-address`.
`TestNodeOnANewDiskTakesNoUnreviewedAddress` in `config` shows that, and is expected to fail.

**Test.** `TestSuccessorMovesOnlyTheMembersThatItsReviewLists` in `config`.

**Cost.** One file. An earlier move that the collector knows of no longer reaches a node through the successor: that takes `roster set-address`.

**Closed** by the [address book](addresses.md), which replaces the rules above. The test is `TestNodeOnANewDiskOvercomesFalseAddresses` in `node`.
