# F98: a key rotation puts a moved member's first address back

**Found by** a model-run tester. Two members moved, and later rotated their keys. All nodes dialed the abandoned addresses, and the two could not reach each other.

**Cause.** `roster new-key` copied the address of the old `member.json`, which a move does not update, and `roster next` preferred it to the current roster's.

**Fix.** Without `--address`, the new member file has `keeps_address`, and the successor takes the current address. `roster status` lists each move, for the files of `keygen` and of earlier releases.

**Test.** `roster_rotation_address.txtar` in `cmd/quorate`.

**Cost.** The collecting firm needs this release to read such a member file.
