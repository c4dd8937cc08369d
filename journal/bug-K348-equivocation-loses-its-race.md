# K348: one run of the attack on promise 1 could miss a broken quorum

**Found by** a review of the tests: the seeded defect "quorum one too small" had twelve attempts.

**Causes.** The sender proposed its second halt to the victim while its node gave the first to the relay. Whichever link was locked first usually displaced the other.
And the checker compared no copies of a record that was streamed out of order. With that defect, two of four nodes that start late can take the first start for a restore, and all sequences jump.
One of 12 runs on two cores forked and reported only `order`, `totality`, `durability` and `contract`.

**Fix.** Twice a second, `equivocate` blocks its node and takes both branches through both phases side by side. It shows no certificate before both have ended a phase.
The checker applies `agreement` to records out of order too. The defect has one attempt.

**Tests.** `TestSeededDefectsAreCaught`, and `TestCopiesThatAreStreamedOutOfOrderMustAgree`.

**Measured.** With both changes, 18 of 18 runs reported `agreement`, six at a time on two cores.
