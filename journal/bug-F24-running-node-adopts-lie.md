# F24: a node with a correct source blames its counter and serves the others' lie

**Found by** an independent model-run check. Three of four sources jumped an hour and their nodes restarted. The fourth node reported a bad counter, and then served that time.

**Cause.** Every contradiction between a round and the reference counted as a fault of the counter, which dropped the reference. That inference holds only with at most `f` faulty sources.

**Fix.** The node's source decides. The counter is blamed only if a recent sample is at least as near to the round as to the reference. Otherwise the node
keeps its reference and refuses with `ErrDisputed`, also if its source is silent, or if a round has already shown that source to be wrong. The refusal ends with
a round that agrees with the reference and not against a sound source, so the drift allowance alone does not end it.

**Options.** Requiring the sample to *overlap* the round fails for a counter that is 4% off: a sample of 250 ms ago is then 10 ms off. Treating a silent source
as before would keep the bug for a node whose source is down.

**Tests.** `TestRunningNodeRefusesLieOfRestartedMajority` and `TestSourceThatRoundsDisprovedDoesNotBlameCounter`.

**Cost.** A node whose counter and source are both faulty refuses until its source is repaired, or until a restart.
