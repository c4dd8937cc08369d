# F464, F490: a follower's retention was weaker than a member's

**Found by** a model-run check, on real processes.

| How it showed | Cause |
| --- | --- |
| A new follower with a `data_dir` of 64 MiB never caught up with 120 MiB of history. | Its retention had time 0 until it was live. |
| A full `data_dir` stayed full. | The step returned after a failed store, and each session ended before its first attestation. |
| A standby did not start on a full disk. | It replaced `ORIGIN` at each start. |
| A follower's archive proved no period (F490). | Only members copied checkpoints. |

**Fix.** Members and followers run one step, `maintenance.Runner.RunRetention`. A follower's time is the `Earliest` of its last attestation, which stays a lower bound.
A session outlasts a failed write, and attests the upstream's epoch even if the disk cannot store that roster. A standby that cannot replace `ORIGIN` keeps an existing mark, or appends it in place.

| Option | Why not |
| --- | --- |
| Advance the attested time by the counter | Without an upstream nothing arrives, so nothing needs the space. |
| Start an unmarked standby, and mark it before its first commit | A promotion before that would use the old primary's votes as intact. |

**Cost.** A catch-up writes a file each second, so a period can have several. A follower with a failed disk keeps requesting attestations.

**Tests.** `TestFollowerAppliesRetentionBeforeItIsLive`, `TestFollowerArchivesCheckpoints`, `TestLostVotesAreMarkedOnAFullDisk`, and
`TestRetentionFreesTheFullDiskOfAStandbyThatHasMissedAnEpoch`, which needs the right to mount a tmpfs.
