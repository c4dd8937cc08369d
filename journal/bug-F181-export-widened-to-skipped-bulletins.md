# F181: an export was refused because its optional widening reached skipped bulletins

**Found by** a model-run tester of the clients.

**How it showed.** A node had started from a checkpoint with `fetch_history = false`. An export of 20,000 bulletins from a later `from_time` got 410 `not_stored`,
and one of 1,000 succeeded. A node that was still fetching answered 503.

**Cause.** An export grows by up to 1% to reach its enclosing checkpoints. The node checked the added bulletins for losses, but not whether it could read them.

**Fix.** The widened plan must pass the same check as the export before its first byte: the scan of each epoch must start. That covers skipped links, skipped epochs and an
unmounted `archive_dir`, since the oldest link is the first to be moved. Otherwise the export has the requested ranges and no checkpoints, or with `prove_complete` is refused.
The requested ranges are never narrowed.

Reading all added links first would also cover damage in the middle of them. I left that out: it can delay the response by minutes, and such damage aborts only the downloads before its repair.

**Test.** `TestExportIsNotWidenedToSkippedBulletins` in `internal/api`. The case of `archive_dir` is by reading only.

**Cost.** One more index lookup for each sender and one more link read, for each epoch of an export with checkpoints.
