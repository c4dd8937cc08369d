# F138: after a loss of history, one member can block publishes with ids

**Closed** by [declared gaps](declared-gaps.md), which replace the mechanisms below.

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it shows.** A node has started from a checkpoint, and no member has its earliest skipped bulletins. It then accepts a lookup once `f+1` peers confirm every match that any reply has.
A faulty member that replies first with an invented match keeps each lookup from ending, and the publish gets 503. Its silence also keeps the loss from being declared. Publishes without ids work.

**Why no fix exists.** Take two runs in which all other peers lack the bulletin. In one, a peer is honest and holds its only copy. It reports the match, and is then paused. In the other it is faulty, invents the match, and stays silent.
The node gets the same messages in both for as long as the pause lasts, which has no bound. If it ever takes the id for new in the second run, it gives that id a second record in the first. The same holds without the report, so a faulty
member can keep the loss from being declared by silence alone. The fault bound does not help: the group has lost more disks than it covers, and one copy is all that may be left.

**Options.** Asking the peer for the link, and ignoring the match after a timeout, gives the wrong answer in the first run. A proof in the reply would make a real holder the slowest to answer, so that a quorum without it
would usually decide. Neither stops the silent member. The node therefore refuses, and removing the member ends that.

**Test.** `TestInventedMatchDoesNotBlockLookupsAfterALoss` in `idlookup`, expected to fail.

**Since [F208](bug-F208-restored-id-counts-as-new-after-a-loss.md)** each lookup after a loss waits for every member, since an absent one may have restored the only copy.
`TestAbsentHolderDoesNotBlockLookupsAfterALoss` is expected to fail.
