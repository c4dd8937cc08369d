# F245: the sequences of a cursor hide lost bulletins

**Found by** a model-run tester. **Fixed.**

**How it showed.** A group restored backups that preceded a roster change, and lost sequences 2 and 3 of d. `subscribe --cursor` resumed in the new epoch, and d then
supplied both after all. The subscriber got d 1 and d 4, and no error. A package test showed the same silent gap without the return.

**Cause.** `Quorate-After` gave each sender at least the start sequence of the cursor's epoch, which counts lost ones: d:3, although the stream had sent only d 1.
The client resumed there after `cursor_invalid`, and checked the next record against it.

**Fix.** The header has the last sequence that is not lost. The client then gets the bulletins that return, or else `ErrSequenceGap`, as a subscriber from the start does.
A position that was set after the loss on purpose must not get that error, so the cursor keeps an item of `after` that skips lost bulletins, in the existing form `~SENDER-SEQUENCE`.
`from=now` counts as such a position. So does a cursor without a count of lost bulletins, which passed those sequences before they were lost: that covers all cursors of earlier releases.

**Option not taken.** Omitting the header would make the cursor file useless at other nodes while the sender is silent, and would still hide the gap.

**Limit.** A cursor after d 4 has the sequence d:4. Its subscriber has seen the gap, and the client resumes after d 4 if the bulletins return.

**Tests.** `TestSubscriberAtACursorGetsLostBulletinsThatReturn` and `TestSubscriberAtACursorReportsTheGapOfLostBulletins` in `api` fail without the fix.
`TestCursorKeepsAPositionThatWasSetAfterLostBulletins` covers the other positions.

**Cost.** Such a cursor has one more item for each sender whose lost bulletins it skips.
