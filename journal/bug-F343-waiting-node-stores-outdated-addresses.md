# F343: a waiting node keeps a replaced successor's addresses of the current members

**Found by** a model-run tester, on five processes. An added member started with a successor in which every other address was outdated or down. It restarted
with a correct successor, and `apply` succeeded. The node dialed the old addresses and stayed in `epoch_pending`, and the group stopped.

**Cause.** A waiting node stores the predecessor's addresses of its first file in `addresses.json`. They override those of a later successor
that does not move the member. The check compares only the addresses that a file adds or moves.

**Attempt.** `StoreAddresses` stored nothing while the node waits for its epoch. That passes the marked test's scenario, but breaks the reverse order:
in a unit test, a node that had started with correct addresses took the outdated, unreviewed ones of a later successor. The attempt was dropped.
A fix probably needs the check to learn whether a waiting node reaches the members, which changes the host report.

**Remedy.** Stop that node, delete `addresses.json` in its `data_dir`, and start it with the correct successor. The group of the tester's script then becomes ready.

**Test.** `TestIdleNodeRestartsWithTheAddressesOfACorrectedSuccessor` in `config` is marked as expected to fail, and checks the remedy.

**Closed** by the [address book](addresses.md), which replaces the rules above. The test is `TestWaitingNodeWithoutAWorkingAddressJoins` in `node`.
