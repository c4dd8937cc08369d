# F63: a `--jsonl` file is half published

**Found by** an independent model-run check. A mistyped member in `refs`, or a repeated id with other content, in the last of 12,001 lines left the earlier batches published. From a pipe, the valid lines of that batch were not.

**Cause.** Validation saw one line at a time. Only the node checked members and ids, for each batch as a whole.

**Fix.** The validation of a file keeps a content hash for each id, and asks the node about each sender in `refs`. For a pipe, a batch that the node certainly refused is halved until the line is found.

**Options.** An index of a pipe's ids would grow without bound. Looking up every id of a file at the node would double the requests and still race with other publishers, so a conflict with an earlier publish still ends the command at its batch.

**Test.** `testdata/input_checks.txtar`.

**Cost.** Memory for each line of a file, and one status request for each distinct sender in `refs`.
