# K70: one lost link blocks the fetch of all senders

A node stores fetched history [in the order of the stamps](delivery-order.md), so it waits for the next link of every sender. Four processes had 209 bulletins in a closed epoch,
and one was damaged at every member. A wiped node that skipped the epoch then lacked 203 of them. With the third release it lacked 31, all of that sender.
A recovery did not help: a member reports only links that it never had as missing, so none was declared lost.

**Not fixed.** Passing the sender would store a correction before its halt if the link appears later, as when a peer mounts its `archive_dir` again.
Declaring damaged links in a recovery is not enough either, since a store cannot continue a chain above a gap (F223).
The runbook for a damaged bulletin, with `restore_from`, restored every other bulletin at all four members.

**Test.** `TestLinkThatNoPeerSuppliesDelaysNoOtherSender` in `internal/store`.
