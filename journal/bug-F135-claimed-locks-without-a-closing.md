# F135: a closing's status could take megabytes at any time

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** A node kept each peer's last status with up to `64n` inherited locks, in a list and a map, in every epoch and without any closing.
By calculation the faulty members could fill about 13 MB at 61 members, 300 MB at 301 and over 3 GB at 1,000.

**Fix.** Only a status of epoch 1 may have locks. A member that is not sealed keeps no status that has some. It must not keep the rest of it, which would deny those locks.

**Tests.** `TestUnsealedMemberKeepsNoClaimedLocks` and `TestStatusOfALaterEpochHasNoLocks` in `epoch`.

**Cost.** A member that learns of the seal from such a status counts its sender from the next ballot on.

**What remains.** During the closing of epoch 1 the faulty members can still use that memory. Their claims then also cost a proposer 84 ms at 61 members.
Counting the claims first took 29 ms, but a liar can repeat one lock to pass the count, so that was not kept.
