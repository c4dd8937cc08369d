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
