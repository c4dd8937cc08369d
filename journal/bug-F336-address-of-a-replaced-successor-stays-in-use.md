# F336: an address that was set in a replaced successor stays in use

**Found by** a model-run tester, on four processes. The firms had run `roster set-address` on the current roster. Later they set wrong addresses for the same members in the installed successor.
`apply` of the correct copy succeeded, and the group stopped, even if they had installed that copy.

**Cause.** `roster.json.addresses` had one address for each member. That of the successor took over the earlier command's list of replaced addresses.
The node thus wrote it into both epochs, and `apply` saw no move to check.

**Fix.** The record keeps the earlier address, with its epoch, under `replacements`. Only that address replaces a known one.

**Test.** `TestSetAddressInASuccessorDoesNotAlterAnEarlierReplacement` in `config` fails without the fix.

**Cost.** One optional field in the record. A record that was overwritten before the fix keeps the wrong address until `set-address` is repeated.
