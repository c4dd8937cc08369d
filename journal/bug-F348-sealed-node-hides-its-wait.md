# F348: a sealed node does not report that it waits for a member's disk

**Found by** a model-run tester of [F329](bug-F329-lost-store-counts-as-intact.md)'s fix. Of four members, two had lost `roster.json` in `data_dir`, one had missed the change, and one was down.
Publishes got 503, and the status said only `epoch_closing`, with the action "Wait".

**Cause.** The two count as restored below their voted epoch, so the rejoin waits for the fourth. In the status, `epoch_closing` took precedence over `awaiting_backups`.

**Fix.** `awaiting_backups` takes precedence. It names the member and `restore_without`, which ends the wait.

**Kept.** The wait itself is a cost of F329's fix: these members resumed at once before. It needs more than `f` faulty members, and the fix prevents the loss of an acknowledged bulletin.
Counting a node as intact while it has its seal might avoid it, and was not tried.

**Test.** The sealed case of `TestStatusNamesAGapBetweenRunningMembers` in `internal/api` fails without the fix.
