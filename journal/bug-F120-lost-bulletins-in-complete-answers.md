# F120: complete answers omit lost bulletins

**Found by** two model-run testers, after F54's fix. The group had restored backups that preceded a closing. A search and a signed export of the lost period were empty and complete,
`/v1/outcome` called a lost id `dropped`, and an export of later bulletins failed with 503.

**Cause.** Only sequences were compared with the loss. A time range was resolved from the stored records, and was widened to its checkpoints after the comparison.

**Fix.** A sender's lost bulletins lie between its last stored one, less `max_stamp_width`, and the closing. A search, an export by time or an outcome that may select one gets 410,
and `allow_stale` gives an answer that is marked partial. A lookup that finds its id is served. An export is not widened over a loss, and with `prove_complete` gets 410.

**Options.** The newest stamp of the store is a tighter bound, but a sender that crashed can release an older batch later. The whole epoch needs no assumption, but would end the proof of each of its days.

**Limit.** A faulty sender can have had a lost batch stamped before its stored predecessor. A publish of a lost id still counts as new. Its id then has two records once a member supplies the
lost links, and a cursor that has passed the gap does not return to them. Refusing every unknown id instead would stop that sender for good.
These tests are expected to fail: `TestSearchForALostBulletinThatPredatesItsPredecessorIsRefused` and `TestCursorDoesNotSkipLostLinksThatAreSuppliedAgain` in `api`, and `TestIDOfALostBulletinThatIsSuppliedAgainHasOneRecord` in `node`.

**Test.** `TestAnswerThatMayOmitALostBulletinIsNeverComplete` in `api`.

**Cost.** After such a loss, a search of those senders needs `from_time` or `allow_stale`, and the outcome of an absent id needs `from_time`, until a member supplies the bulletins.
