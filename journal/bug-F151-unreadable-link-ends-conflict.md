# F151: an unreadable link ends a conflict

**Found by** a model-run tester, by reading F108's fix. A package test confirmed it. It was not reproduced on real nodes.

**Cause.** A peer that could not read the queried link omitted it, which meant agreement. The same held if the asking node could not read its own.

**Fix.** The reply has a reserved digest for an unreadable link. Such a link, on either side, neither begins nor ends that peer's claim. A liar gains nothing, since it could already claim a conflict.

**Test.** `TestUnreadableLinkDoesNotEndAConflict` in `conflict`.

**Cost.** After damage to the file `conflicts`, the assumed conflicts last until all but `f` peers can compare the link.
