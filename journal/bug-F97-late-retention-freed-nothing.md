# F97: retention that was set later freed nothing for a whole local_retention

**Found by** a model-run tester of the operator's procedures, on unchanged processes.

**How it showed.** A node with an old history got `archive_dir` and `local_retention`. Its old bulletins were copied, and stayed local for the whole
`local_retention`.

**Cause.** Links are removed from one cut to the next, and a node without retention made no cuts. The first one covered everything, with the age of its newest
link.

**Fix.** Without retention, a node cuts its archive each time that it has grown by a sixteenth, and by at least 256 MiB. That much can stay too long.
The finder's script stores only 20 MB, so it ran with 290 MB, of which at most 40 may stay. A minimum of 16 MiB passed it unchanged, but split
every small store, on whose single file other checks rely.

**Open:** what an earlier release has stored without retention has no cuts, and leaves only once its newest link has the age. A shorter `local_retention` frees
it sooner.

**Options.** Removing a long cut once half of it is old breaks the promise that nothing leaves before `local_retention`. Copying the young links forward needs
the space that is short. A cut in hindsight must find the last link that refers to a certificate before it, and frees only whole segments of 64 GiB unless it
punches holes; an error there deletes evidence.

**Tests.** `TestRetentionThatIsSetLaterRemovesTheOldLinks` in `internal/store`. `TestRetentionRemovesTheOldLinksOfAnEarlierRelease` is expected to fail.

**Cost.** More segment files: by calculation about 100 for 1 TB.
