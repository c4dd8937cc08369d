# F627: a release time long before a held link's first delivery

The run that first showed it is not recorded. The row's 10 s are those that the harness's rule `release` allows between a release time and the first honest delivery.

**Cause.** A member that is not live [holds confirmed links](delivery-order.md) until a quorum has told it which earlier ones exist. If no member is live and those answers are late, nobody delivers.
In a large group the wait for a collector's certificate alone can last two maximal lags, which is up to 20 s.

**The release time is right.** It bounds [when the sender lost its choice](../docs/formats.md#release-and-cutoffs), and a held link is already confirmed: no rival can follow, and the sender cannot withdraw it.
The simulator's `checkRelease` asserts that in both runs below. No export is falsely complete either. By reading, `GetLockedHead` includes the held links, so polls and checkpoints count them.

**The two runs.** No member is live, and a bulletin is confirmed. In one run the peers' answers arrive just after the confirmation certificate has left. In the other they take 19 s more.
Every member has the same inputs up to the proof's last signature, so the proofs are equal, and the first deliveries are 19 s apart: `TestHoldAfterTheConfirmationLeavesTheProofUnchanged`.
This is [K10](bug-K10-release-before-a-stall.md), with slow messages in place of stalled members.

| Option | Why not |
| --- | --- |
| A member that is not live casts no confirming vote | It becomes live only by delivering its peers' locks, so a group in which nobody is live would never confirm them. A member can also stop being live after its vote. |
| Deliver a held link after 10 s | That breaks the order across senders: a resumption could precede its halt. |
| Confirm a held link again | A peer may have delivered it with the first certificate, and the hold can follow the second too. |
| Ask all peers sooner in a large group | It shortens one cause of the hold, and brings back the `n²` requests that prolong a stall. |

The rule of the harness is unchanged. Where it fails without a declared outage, the group was too slow.

**A model-run review** compared this with the docs of 97a26c95, by reading, and found no weaker promise. They bound only the sender's choice by the release time, and already exempt a stall after the last signature.
A held link is a lock on disk, so a restart or a closing during the hold does not return that choice.
