# K8: a wiped node starts in a closed epoch

**Found by** reading, as a limit of the epochs.

**Cause.** A node with an old or empty disk ran the last epoch of its `roster_file` at once, and asked for a successor only after a refused handshake with an unreachable peer.
Holders of that epoch's retired keys could connect first, as every member. No handshake would then fail, and the node would deliver what they certify.

**Fix.** Before its first engine runs, a process asks the members' addresses for a successor, whoever has connected. It goes on once `q-1` of them, at most 40, have answered, or all have failed.
It first waited for `f+1`, but the former members of several epochs can hold that many addresses.

**Options not taken.** Rewriting `roster_file`: the packaged service cannot write it, and nodes may share it. Requiring the answers: a node that can only be dialed would never start.

**Test.** `TestWipedNodeRunsNoEngineInAClosedEpoch` in `node`.

**What no rule can do.** Whoever has a quorum of retired keys and also keeps the node from every honest address can still pose as the old epoch. Take a run in which epoch 1 has never closed, and the node replaces its disk:
it must join and deliver. The holders of `q` keys of epoch 1 can produce every message of that run, with current times, and the node has the same files in both. So it delivers in both.
An expiry in the roster would only bound the attack, and would stop every group that does not renew it. Only a current `roster_file` tells the runs apart.
If they hold `q-1` addresses, a slow honest one does not help either: in the first run it is a member that is down.
`TestSurveyAwaitsAnHonestAnswerUnlessAQuorumOfAddressesLies` tests that bound. Above 61 members, 40 addresses suffice, which is a limit of cost.

**An attempt to refute that** failed for a node that never reaches an honest member: neither its time source nor its own key differs between the runs. That is now an assumption.
It succeeded twice otherwise, so K8 stays open. The limit of 40 answers is one of cost. And, by reading, the attackers need to cut the node off only during its start: it never asks an address again whose member they impersonate.

**Cost.** Up to 79 handshakes at a start in a healthy group, during the rejoin's wait.
