# Staged upgrades

## Problem

Upgrading seven nodes in turn from 84cf6bb left all seven unready midway: neither release had a quorum. 61 firms cannot act in one minute.

## Design

The roster names the peer protocol, and only a self-successor raises it. The closing was there already, for recoveries, and needed one more kind of proof for its seal.
A node is idle in an epoch of another protocol, as it is without its key. That one rule covers a member that has not staged, a binary that is installed too early, and an empty disk with an old roster.
No voting rule changed, so the model did not.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the binary? | In `upgrade_dir`, which the node only reads | `data_dir`: a wipe or a restore loses it, a restored backup could bring a program, and root's `node --check` would run a file of the service's user |
| What runs after a restart? | The installed binary reads `protocol` from the roster files, and executes the staged one | Replacing `/usr/bin/quorate`, which the unit forbids. A marker file, which a wipe loses. A full parse of settings and rosters, which fails on a later release's keys. |
| Which way? | Only to a later protocol | Both ways: two binaries that read a damaged roster file differently would execute each other for ever |
| When is it checked? | By the node, with `--check` and its own arguments, before it consents | By `stage`, which has neither the node's flags nor its sandbox |
| How is it recorded? | One file, with its protocol and SHA-256 in its name | A manifest beside it, which needs two renames |
| Consent in the prepare rule? | No, only in the seal | A file that is deleted after the seal would block the closing for good |

## The threshold

It is `(q+n)/2`, rounded down. Rounding up would need all of 4 members.

`f` liars can sign, apply the upgrade and stay away. Of 51 statements, 31 are then honest, and the group waits until 10 more firms have staged. Take a run in which those 20 are honest and 10 others are down, and one in which
the 20 lie and the 10 are honest and have not staged. The 31 get the same statements in both, and the first must upgrade. So only a threshold of `q+f`, which is `n`, excludes the wait, and that gives every member a veto.
Nothing is lost meanwhile, and each firm ends the wait by a local command.

That argument holds for an upgrade that is irreversible, and that the statements alone decide. It is not a bound on every design, so the wait is the known issue K190.
No honest operator has to run `apply`, so the liars choose the moment, at any time after the 31st honest firm has staged. Two designs exclude that, and neither is built:

- The seal needs a statement of every member but those that `f+1` operators have waived. As with `restore_without`, a waived member then counts as faulty, by an honest decision.
- The upgraded members return to the earlier protocol if the new epoch gets no quorum.

A later attempt kept neither a threshold of `n`, which lets one member stop every upgrade, nor the return. The liars can first deliver a bulletin in the new epoch, with the 31. Take a run in which the 31 have locked it
and the liars have completed its confirmation for one slow member, and one in which they have not. All others see the same in both, so a return must cover the locks of the new protocol.
It needs 41 voters that can verify and store those, which are the same 10 further firms. The waivers remain possible. They give each member a veto until `f+1` operators act, and need a new setting and statement.

Statements do not expire. If they did, a liar could show a report to `f` honest nodes just in time, and seal them alone.

## Measured

`scenarios/upgrade.toml` with two builds: 61 nodes, 3,000 bulletins/s, data in memory, on a 32-core AMD EPYC that other jobs shared. From `apply` until all were ready took 4.4, 3.4, 3.6 and 3.7 s. In the first run:

| Step | First node, s | Last node, s |
| --- | --- | --- |
| Sealed | 0 | 0.06 |
| Adopted | 0.23 | 0.30 |
| New process started | 0.38 | 1.66 |
| Ready | 3.39 | 4.14 |

Two seconds are the rejoin's wait. The old process could pass on its start time, since it has cast no vote in the new epoch. That was not built: the data directory is unlocked during the execution, and the target is 5 s.
In the last run six loops of `quorate publish` sent 172 bulletins across the upgrade. None failed, and the group delivered 172.

## Found on the way

- The combined faults had never stopped a node cleanly under load. A read that waited for the first comparison got 503 `catching_up` at the stop, for a record on disk. Its connection now ends, like that of other reads.
- The harness first required 401 right after the removal of a token. The documented bound is half a second.
- An execution from any thread but the main one loses the signal for the parent's death, and a SIGTERM that the old program has caught never reaches the new one.
