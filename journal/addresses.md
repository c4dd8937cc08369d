# Addresses

## Problem

A node dialed one address for each member, chosen from six sources: `roster_file`, its predecessor, the adopted rosters, `addresses.json`, `FILE.addresses` and `peer_address`.
Each precedence rule was wrong in some run, because a correction and a typing error give a node the same inputs. F336, F343, F342, F299 and F123 remained, and two attempts at them had been undone.

## Decision

The handshake tells a right address from a wrong one, so a node need not choose. Each source has bounded slots, and the node dials all of them. [network.md](../docs/network.md#addresses) lists them.
The earlier objection was that this reaches hosts that a firm has given up. It costs a TLS handshake without data, and only while the member is unreachable.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which of two records is newer | That of the member's last handshake. A relayed one has a slot of its own, which each answer replaces. | A counter is lost with the disk. A timestamp from a wrong wall clock would block all later records. |
| How records spread | In the hello. For unreachable members, one query a second to one random peer, for at most 32 records. | A table on each new connection is n² records a node: about 80 MB at 1,000 members, by calculation. |
| Silent candidates | Dials start 125 ms apart, and none waits for another to end. | A round that waits for all its dials delays the redial of a restarted peer by the 4 s handshake timeout. |
| `peer_address` | The only candidate | As one of several, it would let traffic leave a cross-connect or a proxy. |
| The survey at a start | Roster addresses only | Holders of a closed epoch's keys could announce their own addresses, and answer it first. |

A node checks no signature in a hello, since TLS has proved the key. It checks the relayed records.

## What stayed

The first plan deleted every rule for the addresses in roster files. A node's default port and its own record come from those, so a collector could have moved every listener at the next restart.
Two rules thus stay, for the files only: a successor changes only the addresses that its review lists, and a peer's copy only those of changed members.
For the same reason `apply` still requires a moved member to answer at its new address. It no longer compares the members' copies of the successor.

## `set-address` and successors

At first the command changed only `roster_file`, and a running node took the address only as a candidate. `roster fetch` then returned the old addresses, the next successor had them, and it wrote them back.
In a group of four with three moves, a firm that then replaced its host reached no member. A stopped node never saw the address if a successor replaced the file.

| Option | Result |
| --- | --- |
| The node compares each version of `roster_file` with the last one | Misses a stopped node, and a version that lasts under a second. |
| A record beside the roster, with rules for when it is outdated, as in 837759b | Those rules caused F336. |
| **A log beside the roster. The node stores the IDs of the moves that it has applied.** | A move counts once, so a later address always supersedes it. The node need not write to the roster's directory. |

Peers get only the last epoch of an applied successor, and take a changed member's address in it for a move if it differs from theirs. With four processes:

| For a member that the successor does not move, the applier sends | Result |
| --- | --- |
| The address in the file | A draft from before a move undid that move, also at the moved node. |
| Its operator's moves since its start | The same after a restart of the applier. Its typing error reached all four rosters. |
| **What the member announces, if it is connected**, else the previous row | Both runs end with the right address at every node that had no typing error. |

A changed member that is down during `apply` remains: [K110](bug-K110-outdated-successor-moves-a-stopped-member.md).

## What remains of F123

A node on a new disk still dials the collector's addresses, since it has no others. One member that dials it is now enough: it learns that member's record, and asks it for the rest.
If no member can dial it and every address is false, it has no input from which to learn one. That includes a false port of its own without `peer_listen`.

## K21

The check asks the hosts that have answered a second time, after the slowest probe has ended. That closes both cases of `TestSuccessorCheckCountsAMemberThatStopsDuringAProbe`.
A host that answers the second probe slowly can still keep the window open, for up to the handshake timeout.
