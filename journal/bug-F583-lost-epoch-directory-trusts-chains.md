# F583: the loss of an epoch's directory makes a node trust links of retired keys

**Found by** a model-run check, as the recorded limit of [the first fix](bug-F583-lost-manifest-trusts-chains.md).

**How it showed.** A `data_dir` of an earlier release had forged links of epoch 1, and lost `epoch-2/`. The node took itself for one that had missed the closing, and served them.

**Cause.** Only that directory and `unproven-chains` counted as signs that the node had known the closing.

**Fix.** The adopted rosters and the epoch in `ORIGIN` count too. Both are read before the first write of a process, which may add the closing to them.

**Cost.** Two reads at a start. A damaged `roster.json` costs a proof of the short chains of each epoch whose closing `roster_file` supplies.

**Open.** `roster_file` alone has supplied the closing, and `ORIGIN` states no later vote, as at a standby or after a restore. Then two runs leave the same files:

| Run | The links above the last proven one |
| --- | --- |
| An earlier release knows the closing, fetches forged links, and loses `epoch-2/`. | Must be refused. |
| A member delivers those links in epoch 1, and takes a backup. Its operator restores that with the current `roster_file`, as the runbook says. | Must be served, also if no peer can prove them any more. |

The runs look alike only while the peers cannot contradict the links: at most `f` of those that the node reaches have the true chain. In run 2 such a node must serve its disk.
With three honest peers of four in one process, the first comparison of run 1 held the reads from the start and confirmed the conflict, at both of two starts. The API then refuses that sender. The marked test has no peer.

Trusting only a directory that this release has used in that epoch was the other option. It refuses the second run for every backup of an earlier release, and no step ends that wait.

**Tests.** `TestAdoptedRostersShowTheLossOfAnEpochsDirectory`, `TestSuperblockShowsTheLossOfTheNextEpochsDirectory`, and `TestLossOfEverySignOfAnEpochProvesNoChain`, which is expected to fail.
