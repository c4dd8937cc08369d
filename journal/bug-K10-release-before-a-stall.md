# K10: a release time long before the first delivery

**Found by** one run of the harness, whose `release` rule failed during a stall of 19 s. That run's history is not kept, so its cause is inferred.

**Reproduction.** A test in `sim` pauses all members for 19 s when a confirmation certificate leaves. The proof's release time is then 19 s before
the first delivery, where the rule allows 10 s. No member is faulty.

**Cause.** The release time is the stamp of the confirming votes, and a delivery follows the certificate of those votes. Any delay between the two separates them.

**No fix is possible.** A proof is signed before it is stored, and a disk or a process can stall after the last signature, whatever round of votes is added. A member that refused an old
certificate could not deliver what a peer has delivered, and could still stall after its check.

The promised property holds, and the test asserts it: an honest member held the ready certificate by the release time, so the sender could no longer withdraw the bulletin.
The rule's 10 s are a bound for a running group. The rule is unchanged.

**A second look** came to the same result. Let `t` be the instant of the last signature in a proof, under any protocol. A run in which every member stalls from `t` for a time `d` has the same proof for each `d`,
and its first delivery is at `t + d` or later. So no field of a proof is an upper bound of the first delivery.

| Idea | Why it fails |
| --- | --- |
| One more round of votes, after the delivery | That bounds the delivery, but a node could then not prove a record that it has delivered until a quorum answers again. It is also what a checkpoint does: its `latest` bounds the delivery of all that it covers. |
| Confirm again if the certificate is old | The stall can follow that check, and a peer may already have delivered on the old one. |
| Add the local time of the delivery | Only the exporter would vouch for it, and a faulty one could turn a timely bulletin into a late one. |

No verdict is wrong in such a run. A cutoff needs the time at which the sender lost its choice, and completeness rests on checkpoints, which cover the stalled link because their signers hold it certified.

**The two runs.** In one, the members deliver right after the last confirming vote. In the other, all of them stall from then on for 19 s. Up to that vote every member has the same inputs,
so both have the same proof: `TestStallAfterTheConfirmationLeavesTheProofUnchanged`. A node that notices the stall afterwards knows only that it was late itself. A peer that is now
silent may have delivered at once, so the node can neither withhold the bulletin nor replace its release time.

**An attempt to refute that** failed. A receipt after the delivery, a second confirmation and the node's own clock each add a signature, which a stall can follow, or rest on one member.
Only later evidence, a checkpoint, separates the runs. The limit is now in docs/guarantees.md.
