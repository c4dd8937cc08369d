# F35: a roster change erases proven equivocation

**Found by** an independent model-run check. A member equivocated, and the group then changed only a limit. The member left `failed_members`, its proof left the status, and the fault margin rose.

**Cause.** The proofs were part of an engine's locks, and both end with their epoch.

**Fix.** A node also keeps each proof as a file in its epoch's `equivocations/`. The proof counts for as long as the member has the node key that signed it, so a new key ends it.
Nodes send the proofs of earlier epochs to their peers in turn, which reaches wiped nodes and new members. A node verifies one only if it has none against that member.

**Options.** Keeping the proofs in the closed store's locks needs no new file, but a wiped node, a new member and a node that starts from a checkpoint never get those locks.
Putting them into the closing would make the voters agree on a set of proofs, and change a signed format.

**Not covered.** The new epoch's engine does not exclude the member from the relay's draw until it equivocates again. That affects only speed.

**Test.** `TestProofOfEquivocationOutlastsItsEpochAndReachesAWipedNode` in `internal/node`, which fails without the fix.

**Cost.** One file of about 1 kB for each proven member. While there is a proof of an earlier epoch, each node sends up to ten short messages a second.
