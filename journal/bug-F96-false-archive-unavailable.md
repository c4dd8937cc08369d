# F96: a roster change reported a false archive_unavailable

**Found by** a model-run tester of the operator's procedures, on unchanged processes.

**How it showed.** A change during the copy of a period gave the error "context canceled", until the backlog was copied, and for good at a removed member. It
also hid `storage_damaged`.

**Cause.** The result of the canceled call was stored as the state of the directory, and replaced only at the end of the next call.

**Fix.** A canceled call stores nothing, and the state is updated after each file. The status reports the two problems independently.

**Tests.** `TestCanceledCopyIsNoFailureOfTheDirectory` in `internal/store`.

**Cost.** None.

**With the fix reverted.** The test fails if a canceled call is recorded, and `TestFaultMarginAndProblems` in `internal/api` fails if one problem hides the other. No test failed without the update after each file, so
`TestFailureOfTheDirectoryEndsBeforeItsBacklogIsCopied` was added, and does.
