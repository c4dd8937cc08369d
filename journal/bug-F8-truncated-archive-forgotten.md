# F8: a truncated archive file was forgotten at the restart

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** A segment was truncated or deleted under a running node. After the restart that the status advised, the status was clean, nothing was
fetched, and the records were gone.

**Cause.** Only the file's size showed the loss, and the next flush restored the size with a hole. The start did the same before its rebuild had stored
anything.

**Fix.** A flush that would start beyond the end of its file fails the writer. Recovery notes in the manifest that a rebuild is due, and only then pads the
short files.

**Options.** Reopening the file in place would avoid the rejoin, but loses the unsynced links that recovery replays from the log, and needs a manifest write
from inside a flush.

**Tests.** `TestFileLostUnderRunningStoreIsRepaired` in `internal/store` fails without either half.

**Cost.** One `stat` for each flush.
