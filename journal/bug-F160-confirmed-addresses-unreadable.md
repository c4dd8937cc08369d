# F160: the node cannot read `FILE.addresses` after `set-address` under umask 077

**Found by** a model-run tester, as a gap in F147's fix. Root ran `set-address`, the service user could not read the record, and the node kept a stale address without a message.

**Cause.** The umask applied to the new file, and the reader treated each error as a missing file.

**Fix.** Each write gives the file the roster's owner and mode, atomically. If the file is unreadable or damaged, `set-address` fails, and so do a start and `roster fetch`
with a successor as the roster. A running node logs a warning and enters the next epoch with its known addresses, since a stop would cost the group a member.

**Tests.** `TestConfirmedAddressesHaveTheModeOfTheRoster` and `TestUnreadableConfirmedAddressesAreNotAbsent` in `config`.

**Cost.** That refusal lasts until the operator repairs or deletes the file, as the error says.
