# K70: one lost link blocks the fetch of all senders

A node stores fetched history [in the order of the stamps](delivery-order.md), so it waits for the next link of every sender. Four processes had 209 bulletins in a closed epoch,
and one was damaged at every member. A wiped node that skipped the epoch then lacked 203 of them. With the third release it lacked 31, all of that sender.
A recovery did not help: a member reports only links that it never had as missing, so none was declared lost.

**Rule.** A peer answers a fetch of which it can supply nothing with a denial. Once a quorum with the node has denied a sender's next link, and each reachable peer was asked for it,
the merge continues without that sender. The node goes on asking, and waits for all senders again as soon as one denied link arrives.

**Reads.** The link can appear later, as when a peer mounts its `archive_dir` again, and a stream cannot take back a correction that it has sent before the halt.
So the manifest has the ordinal at which a merge first omitted a sender, and a scan of all senders stops there while it may select a missing link. Afterwards it reads the late links first.

| Option | Why not |
| --- | --- |
| Declare damaged links in a recovery | A store cannot continue a chain above a gap (F223), and it needs every operator. |
| Continue after one failed fetch | It asks 10 random peers, and a node's own outage looks the same. |
| A quorum of denials alone | With few holders in a large group, the stored order would often be wrong, and reads slower. |
| A denial from every reachable peer | One faulty peer that stays silent blocks the fetch for ever. |
| Stop scans at each incomplete sender's last stored link | It needs no manifest field, but a quiet sender then delays the streams of every ordinary fetch. |

**Cost.** A failed fetch lasts about 4 s. Four nodes in one process had the other sender's bulletin 6 to 7 s after their start. By calculation, random choice needs about 280 requests,
or two minutes, to reach each of 60 peers.

**Limit.** A closed epoch that the node has not skipped stays unfinished, so the node stays unready and fetches no later closed epoch, as with the third release. The runbook for a damaged bulletin ends that.

**Tests.** `TestNodeOnANewDiskFetchesOtherSendersAfterALinkOfWhichEveryCopyIsDamaged`, `TestLinkThatNoPeerSuppliesDelaysNoOtherSender`, `TestStreamOfAllSendersDoesNotPassADeniedLink`.
