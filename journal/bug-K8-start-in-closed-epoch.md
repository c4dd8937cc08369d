# K8: a wiped node starts in a closed epoch

**Found by** reading, as a limit of the epochs.

**Cause.** A node with an old or empty disk ran the last epoch of its `roster_file` at once, and asked for a successor only after a refused handshake with an unreachable peer.
Holders of that epoch's retired keys could connect first, as every member. No handshake would then fail, and the node would deliver what they certify.

**Fix.** Before its first engine runs, a process asks the members' addresses for a successor, whoever has connected. It goes on once `f+1` of them, at most 21, have answered, or all have failed.

**Options not taken.** Rewriting `roster_file`: the packaged service cannot write it, and nodes may share it. Requiring the answers: a node that can only be dialed would never start.

**Test.** `TestWipedNodeRunsNoEngineInAClosedEpoch` in `node`.

**What remains.** Whoever has a quorum of retired keys and also keeps the node from every honest address can still pose as the old epoch. Only a current `roster_file` tells that node otherwise:
it sees exactly what it would see at a first start (`TestWipedNodeThatReachesNoHonestAddressStaysOutOfAClosedEpoch`, expected to fail).

**Cost.** Up to 42 handshakes at a start in a healthy group, during the rejoin's wait.
