# F126: the status does not name the member that a loss survey awaits

**Found by** a model-run tester, after F54's fix. One member crashed before the group had recorded the loss. The others stayed `catching_up`, and their status said to wait.

**Cause.** The survey needs every member's statement, and reported the missing ones nowhere.

**Fix.** Once a quorum lacks the links, `awaiting_backups` names the other members, and so `restore_without`. That includes a member that claims the links and supplies none. **Cost.** None.

**Test.** `TestGroupResumesFromBackupsThatPrecedeAClosing` in `node`.

**With the fix reverted.** The test fails with a timeout if the status omits the survey's awaited members.
