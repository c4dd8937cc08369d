# F487: `roster sign` accepts a collector's edits

A model-run tester edited drafts between `roster next` and `roster sign`. With `--leave`, a firm signed an entry with its own identity key under another name, since the check went by name and the signature by key. A retired node key could return, since only `roster next` refused it. `roster status` did not print a first roster's protocol.

`ceremony.CheckDraft` applies the drafting rules at each signer, `CheckOwnRemoval` compares keys too, and `status` prints the protocol.

Tests: `TestLeavingFirmSignsNoEntryWithItsIdentityKey`, `TestEditedDraftWithAnEarlierNodeKeyIsRefused`, `TestFirstRosterOfALaterProtocolIsRefused`.
