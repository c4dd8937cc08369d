# F125: the verdict counts a renamed firm twice

**Found by** a model-run tester, after F81's fix: "5 senders" in a group of 4.

**Cause.** The verdict counted the report's rows, and a name has one for each legal name.

**Fix.** It counts names. **Cost.** None.

**Test.** `TestEachLegalNameHasItsOwnBulletins` in `report`.
