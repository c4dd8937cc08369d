# K110: an outdated successor moves a member that is down

**Cause.** Peers get only the last epoch of a successor, so they take a changed member's address in it for a move if it differs from theirs.
[The applier corrects it](addresses.md#set-address-and-successors) only if the member is connected, or its operator has set the address since its start.
A node that has installed the successor is not affected. The others keep the present address as a candidate, but the moved node announces the old one.

**Not tried.**
- The member's last stored announcement. It is outdated if the member moved while it was down, and would then replace a correct address of the file.
- Omitting from the message each address that equals the sender's own of the previous epoch. A sender that had set a listed move in advance would hide that move from its peers.

**Tried.** A receiver keeps its own address of every member that stays. The marked test passes, and a successor that moves a member to a new host reaches no roster (`TestKeyRotationWithoutAMoveKeepsTheKnownAddress`). Not kept.
A receiver has address B, and the successor A, in two runs: the member moved from A to B after the draft, or the successor moves it from B to A. If the applier has only A, as in the test, it cannot tell either.
The earlier release refuses a successor without an address, so a mark for that needs the next protocol.

A fix must carry with the successor, through the closing and the fetch, which members it moves.

**Remedy.** Run `roster fetch`, repeat `roster set-address`, and restart the moved node.

**Test.** `TestOutdatedSuccessorKeepsTheAddressOfAMemberThatIsDown` in `node`.
