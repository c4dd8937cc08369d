# F52: a crash during a key rotation blocks the group

**Found by** an independent model-run check. `f+1` nodes crashed between the replacement of their key files and the closing, and restarted as `epoch_pending`.

**Cause.** The documented rotation overwrote the old key, which the closing needs.

**Fix.** `node_key_file` may hold several keys, and the procedure appends the new one. A node uses the key of the adopted epoch, or else that of the latest epoch.

**Options not taken.** A copy of the running key in `data_dir` would put it into every backup. Refusing `apply` for overwritten keys would not help a crash before it.

**Test.** `TestNodeWithBothKeysRunsInEitherEpoch` in `config`. The check's script passes with its overwrite changed to an append, and is otherwise the same.

**Cost.** One more step, the removal of the old key. Overwriting still works as before, with the same risk.
