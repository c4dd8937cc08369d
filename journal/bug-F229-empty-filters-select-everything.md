# F229: `export --to-sequence 0` and an empty `--sender` select everything

**Found by** a model-run tester of the commands. A script with an unset variable wrote every bulletin into a file for an auditor, with exit code 0.

**Cause.** The client takes a zero value for an absent parameter, and the commands passed their flags unchecked.

**Fix.** An empty `--sender`, `--from-time` or `--to-time`, and `--to-sequence 0`, are usage errors. Two faults that the tester saw beside it are fixed too:
`publish --jsonl` ignored an error in printing its summary, and SIGHUP left the temporary file of an export. The last uses the handler of `publish`, and has no test of its own.

**Test.** `input_checks.txtar` in `cmd/quorate`. **Cost.** A script that passes such a value must omit the flag.
