# F81: a report attributes bulletins to the wrong legal entity

**Found by** a model-run tester of the clients. A firm joined under a removed firm's name, and the summary gave its 99 bulletins to the removed firm.

**Cause.** The summary had one row for each name, with the legal name of its first bulletin.

**Fix.** A name gets a new row, with its own cutoff counts, when its legal name changes. A new identity key alone starts none: the two rows would name the same entity.

**Test.** `TestEachLegalNameHasItsOwnBulletins` in `internal/report`.

**Cost.** `export.senders` can have a name twice.
