# K8: a wiped node starts in a closed epoch

**Found by** reading, as a limit of the epochs.

**Cause.** A node with an old or empty disk ran the last epoch of its `roster_file` at once, and asked for a successor only after a refused handshake with an unreachable peer.
Holders of that epoch's retired keys could connect first, as every member. No handshake would then fail, and the node would deliver what they certify.

**Fix.** Before its first engine runs, a process asks the members' addresses for a successor, whoever has connected. It goes on once `q-1` of them have answered, or all have failed.
It then asks each remaining address until that has answered, with the transport's backoff: all at once below `q-1` answers, and one per delay above.
It first waited for `f+1`, but the former members of several epochs can hold that many addresses.

**Options not taken.** Rewriting `roster_file`: the packaged service cannot write it, and nodes may share it. Requiring the answers: a node that can only be dialed would never start.

**Test.** `TestWipedNodeRunsNoEngineInAClosedEpoch` in `node`.

**What no rule can do.** Whoever has a quorum of retired keys and also keeps the node from every honest address can still pose as the old epoch. Take a run in which epoch 1 has never closed, and the node replaces its disk:
it must join and deliver. The holders of `q` keys of epoch 1 can produce every message of that run, with current times, and the node has the same files in both. So it delivers in both.
An expiry in the roster would only bound the attack, and would stop every group that does not renew it. Only a current `roster_file` tells the runs apart.
If they hold `q-1` addresses, a slow honest one does not help either: in the first run it is a member that is down.
`TestSurveyAwaitsAnHonestAnswerUnlessAQuorumOfAddressesLies` tests that bound.

**An attempt to refute that** failed for a node that never reaches an honest member: neither its time source nor its own key differs between the runs. That is now an assumption.
It succeeded twice otherwise: the first version awaited at most 40 answers, and never asked an address again whose member the attackers impersonated.
Both are fixed. `TestAddressThatAnswersLateEndsAClosedEpoch` fails without the later requests. A truncated answer no longer counts either.

**No survey for an intact disk?** Rejected. A node that was down during the closing has an intact disk, and only its peers can tell it that the disk is not current.
The start of a large new group would not gain either: its disks are empty, like a wiped one.

**Cost.** A dial that reaches a member at its roster address counts as an answer, and the survey takes the members in the reverse order of the dials.
So a node that starts with the group makes about `n/2` requests, not `n-1`. At 1,000 members that is 167 to about 400 before the first engine, in place of 40 to 79, and the rest at one in 10 s.
These counts are computed; the start of 1,000 members was not measured again.
