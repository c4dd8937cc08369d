# F215: a refused copy of a data directory gains a file

**Found by** a model-run tester of the [F192 fix](bug-F192-interrupted-start-hides-a-restore.md). A node refused a `cp -a` copy of another member's `data_dir`, and left `ORIGIN.restored` in it.

**Cause.** F192 moved the first write before the check of the owner, the roster and the format version.

**Fix.** `node.AdmitDataDirectory` makes that check, which only reads, and then detects a restore. It precedes every write.

**A sibling.** With an unknown name in `peer_address`, a directory without `ORIGIN` gained the file `peer-address` before both steps. That changed a refused directory too,
and its time erased the sign of a restore from an earlier release's backup. That write now follows the same function.

**Tests.** `TestRefusedCopyOfADataDirectoryGainsNoFile` and `TestUnknownPeerNameDoesNotEraseTheSignOfARestore` in `daemon`.

**Cost.** A start reads each manifest once more.
