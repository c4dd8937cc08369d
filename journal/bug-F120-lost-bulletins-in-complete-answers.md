# F120: complete answers omit lost bulletins

**Closed** by [declared gaps](declared-gaps.md), which replace the mechanisms below.

**Found by** two model-run testers, after F54's fix. The group had restored backups that preceded a closing. A search and a signed export of the lost period were empty and complete,
`/v1/outcome` called a lost id `dropped`, and an export of later bulletins failed with 503.

**Cause.** Only sequences were compared with the loss. A time range was resolved from the stored records, and was widened to its checkpoints after the comparison.

**Fix.** A sender's lost bulletins lie in a period that ends with the closing. A search, an export by time or an outcome that may select one gets 410,
and `allow_stale` gives an answer that is marked partial. A lookup that finds its id is served. An export is not widened over a loss, and with `prove_complete` gets 410.

**Options.** The newest stamp of the store is a tighter bound, but a sender that crashed can release an older batch later. The whole epoch needs no assumption, but would end the proof of each of its days.

**The period's start** was the last stored bulletin at first, but a faulty sender can have a batch stamped before its predecessors. It now follows from the echo rule: a voter echoes a batch only in its epoch,
after its opening entry is certified, and within `window_bytes` sequences of a certified link. The latest of those three times counts, less `max_stamp_width`. The test had stamped the lost batch before its own opening entry,
which no honest voter does. It now moves that entry back too, and failed before the change as well.

**Cursors** that had passed the gap did not return to links that a member supplied later. A cursor now ends with the number of lost bulletins that it has passed. Once the node lacks fewer, it gets 410 `cursor_invalid`,
and an open stream ends. Moving the stream back would repeat the later epoch and break each sender's order.

**What no rule can do.** A lost id has two records if it is published again and a member then supplies the first. Take two runs in which the lost bulletin has the ids X and Y. After the restore every running node has the same state,
since a closing names no ids. A publish of X must be delivered in the second run, or that sender could never use an id again, so it is delivered in the first too. An operator's consent would not add that knowledge.
The node could then only hide one of two acknowledged bulletins, which is worse. `TestIDOfALostBulletinThatIsSuppliedAgainHasOneRecord` in `node` is expected to fail.

**Tests.** `TestAnswerThatMayOmitALostBulletinIsNeverComplete`, `TestSearchForALostBulletinThatPredatesItsPredecessorIsRefused` and `TestCursorDoesNotSkipLostLinksThatAreSuppliedAgain` in `api`.

**Cost.** After such a loss, a search of those senders needs `from_time` or `allow_stale`, and the outcome of an absent id needs `from_time`, until a member supplies the bulletins.
The refused period now reaches back to the sender's last start, or by `window_bytes` bulletins.
