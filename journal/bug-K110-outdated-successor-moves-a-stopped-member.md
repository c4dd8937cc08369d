# K110: an outdated successor moves a member that is down

**Cause.** Peers get only the last epoch of a successor, so they take a changed member's address in it for a move if it differs from theirs.
[The applier corrects it](addresses.md#set-address-and-successors) only if the member is connected, or its operator has set the address since its start.
A node that has installed the successor is not affected. The others keep the present address as a candidate, but the moved node announces the old one.

**Not tried.**
- The member's last stored announcement. It is outdated if the member moved while it was down, and would then replace a correct address of the file.
- Omitting from the message each address that equals the sender's own of the previous epoch. A sender that had set a listed move in advance would hide that move from its peers.

A fix must carry with the successor, through the closing and the fetch, which members it moves.

**Remedy.** Run `roster fetch`, repeat `roster set-address`, and restart the moved node.

**Test.** `TestOutdatedSuccessorKeepsTheAddressOfAMemberThatIsDown` in `node`.
