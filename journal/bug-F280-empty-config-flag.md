# F280: an empty `--config` or `--url` publishes at the node of the environment

**Found by** a model-run tester, as a sibling of F229. A script passed an unset variable, and its bulletin was delivered as the member that `QUORATE_CONFIG` named.

**Cause.** An empty value counted as an absent flag.

**Fix.** An empty `--config`, `--url` or `--token-file` is a usage error.
Refusing an empty `--topic` filter was undone: the acceptance tests, which follow the user docs, pass one for all topics, and other programs may too.
An empty `--cursor` or `--after` still means that nothing has been read.

**Test.** `input_checks.txtar` in `cmd/quorate`. **Cost.** A script that passes such a value must omit the flag.
