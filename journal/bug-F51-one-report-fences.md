# F51: one false report fences a member's only process

**Found by** an independent model-run check. A firm's host froze, its standby took over and was stopped, and the first host resumed. One faulty peer
reported two processes, and the member could not publish for as long as it did.

**Cause.** A process that had once been superseded stayed fenced on a single report, because two quorums may share only one honest peer. The supersession
proves that a second process ran, and not that it still runs.

**Fix.** A superseded process stays fenced while the reporting peers and the unreachable ones together are `q-1`. Only then can the other process have a quorum. The faulty
members, lying or down, are fewer. `f+1` reports fence as before.

**Options.** Clearing the flag after a timeout needs a constant, and lets two real processes supersede each other for ever at that period.

**Test.** `TestFaultyPeersCannotFenceASupersededProcess` in `internal/broadcast/sender`, which fails without the fix. `TestOnlyASupersededOrWidelyReportedProcessIsFenced`
required the bug: a fence on one report of three reachable peers. Its third peer is now unreachable.

**Cost.** If two processes share few peers and liars among those stay silent, both keep opening incarnations. That member counts as faulty anyway, and no id is delivered twice.
