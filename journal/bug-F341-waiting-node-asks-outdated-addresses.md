# F341: a waiting node asks for the closing only at the addresses of its start

**Found by** a model-run tester, on five processes. Every address with which an added member had started was outdated or down. Its firm corrected them
with `roster set-address`, and `apply` succeeded. The node stayed in `epoch_pending`, and the group had no quorum until it restarted.

**Cause.** The host report read `roster_file` again, and the fetch of the closing did not.

**Fix.** A waiting node also asks at the address that it reports for its successor, unless `peer_address` overrides it. It verifies the answer as before.

**Test.** `TestIdleNodeFetchesTheClosingFromCorrectedAddresses` in `node` fails without the fix. The tester's script now passes.

**Cost.** A waiting node reads and verifies `roster_file` about once a second.
