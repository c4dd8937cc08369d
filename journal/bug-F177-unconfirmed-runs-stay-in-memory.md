# F177: a lagging node holds unconfirmed runs of every sender

**Found by** a model-run tester, as a lead: 88 MB at 13 members, and about 480 MB at 61 by extrapolation. A package-level test confirmed it.

**Cause.** A link is delivered with a confirmation, or with a ready certificate more than a window below another. A faulty peer can send a whole message of old links with only the last
ready certificate. They are then certified and not deliverable, and stay in memory and in the snapshot until catch-up passes them.

**Fix.** A node holds such a run beyond one window for one sender at a time. It accepts all once it has refused those of `f+1` peers, since an honest one then stores them.

**Options.** Refusing only pushes leaves fetch replies, blocks and lock replies. Refusing all such runs would stop catch-up from peers that an earlier faulty supplier has left without the certificates.

**Still open.** Runs within a window cannot be refused, because a hidden link has a single holder. They take up to two windows for each sender on which the node lags: by calculation about 240 MiB at 61 members.
A common limit needs certified links to be offloaded like locks, a change of the store that was not attempted. The rule above also ends, until a restart, if one honest peer adds such a run to those of `f` faulty ones.

**Tests.** `TestUnconfirmedLongRunsAreHeldForOneSenderAtATime` in `internal/broadcast/voter`. `TestUnconfirmedLinksTakeAtMostOneWindowForEachSender` shows the remainder.

**Cost.** Catch-up from peers that store such runs of several senders can repeat the replies of `f+1` peers.

**Attempt on the remainder, undone.** Above a common limit for certified links, a node accepted no further unconfirmed run of a sender that already had one. That made this bug's marked test pass with a limit of 0, and
[K25's](bug-K25-common-budgets.md) with 16 MB. It failed in two ways:

- It only halves the memory. With one run for each sender, 56 of the 100 faulty senders of 301 fill 256 MiB, where 28 did.
- It blocks rejoins. A node votes only once it has certified the heads that its peers report, and their confirmation can need its vote. With the limit exhausted, which faulty senders can arrange, seed 296 of `TestSchedules`
  did not rejoin in 90 s, and four other simulator tests failed, among them `TestHiddenLinksOfAllFaultySendersAreDelivered`. All passed with the limit out of reach.

So a node must accept these links, and only offloading can bound their memory. That needs ready certificates in the offload files, and a load before a delivery, a block, a push and a reply.

**Two phases.** No link is confirmed implicitly, so a node refuses locks beyond one window of a sender (`TestLocksTakeAtMostOneWindowForEachSender`). The rule above and its remainder
apply only to a three-phase epoch, from the upgrade until its closing.

One window still adds up. At 61 members, with a certificate of the greatest size on each link, 20 faulty senders take 96 MiB, and a window of 38 more senders at a lagging node makes 221 MiB
(`TestLocksOfTheReferenceGroupFitTheMemoryLimit`). The common limit of 16 MiB ended with the ready locks. It never covered certified links, which today's locks correspond to.
A sealed member could hold three chains of a sender, and now keeps only the digests and rounds of the one of its seal.

**Fixed** by [offloading](bug-K25-common-budgets.md#locks-fixed), which covers the echo and ready certificates of a three-phase epoch too. `TestUnconfirmedLinksTakeAtMostOneWindowForEachSender` now counts the payloads
in memory instead of those of all locks, since a node must hold both windows. A lagging node of 61 with a largest three-phase chain of every sender peaks at 63 MiB.
