# F78: after all keys have changed, nobody can export an earlier synchronization log

**Found by** a model-run tester of the clients. Four firms rotated their keys, and `--epoch 1` then got 404 at each, with the rounds intact on disk.

**Cause.** The exporter was an index into the rounds' roster, so it needed its key of that epoch.

**Fix.** Version 2 names the epoch of the rounds apart from the exporter's roster, and the chain connects them. A node signs under the rounds' epoch if that has its key, and otherwise under
the last adopted one that has it.

**Test.** `TestNewKeySignsTheSynchronizationLogOfAnEarlierEpoch` in `internal/node`.

**Cost.** That of F66. A node whose only key awaits adoption exports no log until then.
