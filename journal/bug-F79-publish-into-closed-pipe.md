# F79: `publish --jsonl --json | head` dies without its id

**Found by** a model-run tester of the clients. SIGPIPE ended the command with 400 of 30,000 lines delivered and nothing on standard error, so a repetition published those lines twice.

**Cause.** The Go runtime raises SIGPIPE at a failed write to descriptor 1, so the error that prints the hint never came. SIGHUP had the same effect.

**Fix.** `publish` ignores SIGPIPE, and treats SIGHUP as SIGTERM unless it was started with that signal ignored. The failed write then ends as in F20.

**Test.** `TestPublishNamesItsIDWhenItsOutputFails` in `cmd/quorate`.

**Cost.** None.
