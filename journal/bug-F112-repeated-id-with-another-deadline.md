# F112: a file with a repeated id and another `not_after` is half published

**Found by** a model-run tester of the fix for [F63](bug-F63-file-half-published.md). `publish --jsonl FILE` published thousands of lines, and then got 409.

**Cause.** The check before the first request compared the content of a repeated id. The node also compares the deadline.

**Fix.** The check compares the effective deadline too: the line's, or else that of `--not-after`.

**Test.** `bad_deadline.jsonl` in `cmd/quorate/testdata/input_checks.txtar`.

**Cost.** Such a file is now refused also if the two lines would have been in different batches.

**With the fix reverted.** The test fails if deadlines are not compared, and also if `--not-after` is left out of the comparison.
