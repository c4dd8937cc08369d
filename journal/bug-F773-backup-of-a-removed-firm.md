# F773: a restore declares lost what only a removed firm has

**Open.** Found by a model-run check of [the copies of the rosters](bug-K319-restore-undoes-a-roster-change.md), on five real nodes without a liar.

**How it showed.** The group removed a firm, and was then restored. Only that firm had a backup, and its node ran and served the bulletins. The other four recovered without a wait, and answered 410 for all five.

| The rosters of the restore | Result |
| --- | --- |
| A current `roster_file`, under the fourth release | Lost. |
| An earlier `roster_file`, and `adopted/` | Lost. The copies have added this case. |
| An earlier `roster_file` alone | Kept, but the firm is a member again. |

**Cause.** A recovery waits for the members of the last roster, and fetches only from them. A removed key gets no peer connection.

| Option | Why not |
| --- | --- |
| Await and ask former members | That needs connections for keys outside the roster, so a change of the peer protocol. Each restore would also wait for every firm that has ever left, and a firm that was removed for lying could block it. |
| Omit a copy that removes a member | That is K319 again. |

Neither was built. The runbook now has a step for the firm's archive: with a copy in two members' archives, real nodes kept all 10 bulletins and the removal. No step takes its `data_dir`.
The firm's node still serves its records.

**Test.** `TestRestoreKeepsABulletinThatOnlyARemovedFirmHas` is expected to fail.
