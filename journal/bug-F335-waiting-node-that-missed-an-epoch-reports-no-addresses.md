# F335: a waiting node that has missed an epoch reports no addresses

**Found by** a model-run tester, on eight processes. Four added members waited in `epoch_pending` while the group adopted another successor.
Their firms installed the successor for epoch 3 with wrong addresses, without a restart. `apply` of the correct copy succeeded, and the group stopped.

**Cause.** A waiting node does not learn of an epoch that lacks it. It reported only a successor of epoch 1, so nothing, but used the whole file at the change.

**Fix.** It reports the successor of the last epoch that has a closing in its own rosters or in `roster_file`. The addresses that it uses are unchanged.

**Test.** `TestIdleNodeThatMissedAnEpochReportsTheAddressesThatItAdopts` in `config` fails without the fix.

**Cost.** None known.
