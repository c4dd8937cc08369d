# One scenario with all faults

**Problem.** Many bugs lay where two features meet, and each scenario combined only those that its author had thought of.
The harness also never asked for a 404, a search, an export or an outcome, and assumed that sequences have no gap.

## Staying within the fault bound

| Option | Result |
| --- | --- |
| A fixed schedule with pauses between faults | Not built. A wiped node counts as faulty until it has its history, which takes as long as the machine needs. A busy one would exceed the bound, and report false violations. |
| Draw each fault at run time, among the members that are healthy then | Not built. The seed would no longer fix the events. |
| Episodes, drawn in advance, each followed by a wait for every service | Chosen. The wait is also the check that service resumes. A slow machine runs a shorter prefix of the same events. |

The price: faults that count against the bound never move to another member during a recovery. The `moving-*` scenarios cover that.
Uniform start times seldom hit a closing or a catch-up, so half of the crashes, pauses, partitions and disk errors follow an earlier event or its repair.

The rule `availability` is off, since it depends on the machine's speed. Three seeds of 30 s passed on two cores at a load average of about 200.

Outcomes of random earlier ids caught the seeded defect that calls a pending id dropped in some runs only. A failed publish is now followed at once by a request for its outcome.

## Judging a restored group

The checker splits the history at each restore, and applies the old rules to each part, with new subscriptions from the start.
Only a few rules span the parts: one record for each sequence, new sequences above all old ones, no loss of what an included backup has, and no denial of a lost record.
One list with lost records marked would not do: a later restore that includes a member again can bring them back.

## False alarms

| Report | Cause |
| --- | --- |
| Time served without a quorum | The harness resumes a paused process to inject its power loss. |
| A repaired liar never publishes | It had signed two ready entries (K19), with a behavior that a list of such behaviors lacked. The log line alone now decides. |
| 503 for a confirmed record | A power loss, and a start on a full disk: the node omits its last log frame, as documented. |
| 200 for a new id | A second restore ended the streams before they had shown that the first kept the id. |
| 201 for a known id | A member that was left out answered a retry from its own disk, apparently in the 0.3 s before it learned of the restore. The id of that lost record was then new. |
| 503 for a confirmed record, after a restore | The `archive_dir` was that of a promoted standby, and the node refilled it. A member now lacks history until `archive_unavailable` ends. |
| The follower serves lost records | By its times, a probe had waited for the restore, and was sent 9 s before the recovery existed. Such a probe is no longer judged. |
| A backup's record is lost | Its member had been left out of an earlier restore, whose declared gap is final. |

## Findings

| Version | Finding |
| --- | --- |
| Third release | Repeated restores issue sequences again: 192 failures of `recovery` in a run of 40 s. |
| Before the [merge of fetched history](delivery-order.md) | `chronology` failed for 5 of 6 seeds at 7 members. A partition of 6 s sufficed: the node then delivered its own new bulletin first. |
| First version of the [recovery](recovery.md) | A member that was left out, and returned in an epoch that the restore had rolled back, never joined: 3 of 10 seeds. |
| The same | After a restore from backups that precede a change of the roster, a wiped node waited forever for a checkpoint's lost links. In another seed, no node finished the closed epoch. |
| `5ff9360c6` | Seed 88116 is [K72](bug-K72-backups-of-rival-recoveries.md), with a new key among the backups. It also showed that a member in a rolled-back epoch never joined once new keys had signed a later recovery. `restore-group-with-new-keys.toml` has that case. |
| `fd7afa304` to `232b09169` | A relay whose timeout had backed off sent certificates without a quorum of votes, and its peers blamed it. |

## Counts

163 new seeds from 91000 and 92000 on, 42 with 7 members and the others with 4. Data was in memory, on 32 shared cores with a load average of 38 to 922.
No run showed a loss or a wrong answer, and none failed by the host's load alone.

| Commits | Runs | Failures |
| --- | --- | --- |
| `5ff9360c6`, `36956fa19` | 4, 16 | 91016 at 7 members: the false alarm of a refilled archive. |
| `dd43ec01d`, `e505f6be3` | 20, 4 | 5 and 2: certificates without a quorum. |
| `5fcdb7032`, `75d04291a`, `834361040`, `192ba1cc7` | 8, 4, 13, 19 | None. |
| `e0f1d573d`, `a1626304f`, `50d78779a`, `5656f7a92` | 16, 10, 6, 18 | 91119 at `50d78779a`: the false alarm at the follower. |
| `f07bc3e69`, `282c5d90b`, with the same product code | 6, 19 | None. |
