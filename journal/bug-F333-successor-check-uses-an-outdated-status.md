# F333: the successor check uses the status from before its probes

**Found by** a model-run tester. Two of seven members had moved and rotated their keys, and their old addresses never answered. They crashed 0.5 s after `roster apply` started.
The applying node reported both as unreachable, sealed the epoch 3.5 s later, and the group stopped.

**Cause.** The check read the peers' status once, before probes that can last 4 s. Since F325 it also took a rotating member's report before the probe. Members that keep their key had that window before F325 too.

**Fix.** The check reads the status of the peers and of trusted time again after its last wait, and assesses the staying members with it, for their votes and their history.

**Option not taken.** One more read after the existing check: that check cancelled the address queries once `n-f` members could vote, so a faulty member could answer first,
then report that it cannot vote, and so cause every refusal. The queries now end only when `n-f` members can vote by the latest status.

**Test.** `TestSuccessorCheckCountsAMemberThatStopsDuringAProbe` in `node`. Its cases `same key` and `new key` fail without the fix. The tester's script now gets a refusal, and the group goes on publishing.

**Cost.** Up to one more local status read for each member of the successor, and no message.

**Open (K21).** A new host has no connection whose status the check could read, so one that stops after its own probe, during that of another member, still counts (case `new host`).
A second round of probes would have the same window.
A rotating member that restarts without its next key during a probe also counts, because the check keeps its earlier key statement.
The case `restart without new key` showed that in 3 of 3 runs. No fix was tried, and it was not run on separate processes.
