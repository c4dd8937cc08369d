# F495: a follower without a quorum streamed nothing past an old gap

**Found by** a model-run check. A subscriber resumed after the gap, and got only progress lines. A tester also saw 2.6 s without a line.

**Cause.** Each connection confirmed every loss with a quorum, also one that its position had passed, and wrote no line meanwhile.

**Fix.** Only a loss that is new to the subscriber needs the confirmation, which runs beside the progress lines.

**Not changed.** A subscriber before the gap still waits for a quorum. The marked test asked that a follower report a loss which it had confirmed earlier. But a follower cannot tell an outage
from a second restore whose backups have those bulletins, and a subscriber that accepts the false loss skips them for good. `TestUpstreamCannotReplayARolledBackRecovery` shows that case.

**Tests.** `TestFollowerWithoutAQuorumResumesAPositionAfterAGap` and `TestFollowerWithoutAQuorumReportsNoNewLoss` replace the marked one.
