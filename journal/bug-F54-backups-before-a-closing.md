# F54: backups from before a roster change never become ready

**Found by** an independent model-run check. All members restored backups that preceded the closing in their `roster_file`.

**Cause.** A node fetched the closing's heads without end, although nobody had them.

**Fix.** After a failed fetch a node asks all members for their heights in that epoch. It records the links as lost once every member lacks the next ones, or `f+1` have recorded that.
`restore_without` exempts a member, and no timeout does. The sequences stay used, reads and exports of them get 410 `not_stored`, and the node asks again every 10 s.
It then also delivers the links that have only a ready certificate, since no descendant will prove them. A start from the closing's heads gives way to a full fetch by the same rule.

**Option not taken.** Resuming in the old epoch would bring back replaced keys, and give that epoch a second closing.

**Test.** `TestGroupResumesFromBackupsThatPrecedeAClosing` in `node`.

**Cost.** Two messages, and the file `lost-links`. Streams have a gap at those sequences, which the Go client reports as `ErrSequenceGap`. The ids of lost bulletins count as new.
