# F488: unchecked permissions

A model-run tester had a node run another user's script from a writable `upgrade_dir`, follow with a token file of mode 644, and serve a renewed TLS key of that mode without a problem until its next start.

Each file is now checked where it is read, and not only at the start. `selectProgram`, through which every run of a staged program goes, requires that the directory and the file belong to root or the node's user, and that nobody else can write them. Ancestors are not checked: a directory that another user has swapped in has that user as its owner.

The cost is an upgrade step: a follower with a readable token file no longer starts, as docs/configuration.md always said.

Tests: `TestNoProgramRunsThatOthersCanWrite`, `TestRenewedKeyThatOthersCanReadIsReported`, `TestFollowerNeedsNoKeyAndNoTimeSource`.
