# F295: after a restore, the only archive file of moved links is superseded

**Found** by a model-run tester.

**How it showed.** After a backup, 4 members refilled their `archive_dir` with a longer `archive_period`, and then restored `data_dir`. One file then had links from below and above the
restored copied count. The first copy moved it to `superseded/` at every member, and 50 of 51 backed-up bulletins got 503. With the fix all are served.

**Cause.** Three places moved a file aside without asking whether another had its links:

- `copyNextFile` replaced each file that overlapped the new one, also one that started below it.
- `supersedeStaleFiles` moved an overlapping file if any of its links differed from the rows, or was above the link count.
- `installFile` moved a damaged or stale file before the rename of its replacement. A crash or a failed rename left neither.

**Fix.** Such a file stays, and is repaired like a damaged one: its matching links are written to new files first. A read that finds another link than its row tries the next file,
so the stale one hides nothing meanwhile. `installFile` renames first.

**Test.** The four tests of `internal/store/stale_files_test.go`, each of which fails without the fix.

**Cost.** The matching links are written once more. Until that succeeds, normally in the next retention pass, the status has `archive_unavailable`, and the local links of the file's span stay.
If the file is damaged too and no peer has its links, that lasts until one has them, or until the operator moves the file away.
