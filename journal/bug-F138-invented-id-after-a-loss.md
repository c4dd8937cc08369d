# F138: after a loss of history, one member can block publishes with ids (open)

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it shows.** A node has started from a checkpoint, and no member has its earliest skipped bulletins. It then accepts a lookup once `f+1` peers confirm every match that any reply has.
A faulty member that replies first with an invented match keeps each lookup from ending, and the publish gets 503. Its silence also keeps the loss from being declared. Publishes without ids work.

**Why it is open.** Ignoring a match that fewer than `f+1` peers report would take an id for new although one honest member holds its bulletin, which is a wrong answer.
The fix is to ask that peer for the link, which proves itself, and to ignore the match only if it fails. That needs a timeout on one peer, which can again be an honest one. Removing the member ends the fault.

**Test.** `TestInventedMatchDoesNotBlockLookupsAfterALoss` in `idlookup`, expected to fail.
