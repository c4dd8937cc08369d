# Changing the roster of a running group

**Problem.** A stolen key, a new firm or an expelled one meant a new cluster with empty data. The goal: a change under load with `f` members down or lying and without the
expelled firm, with sequences, ids, cursors and proofs intact, and a pause of at most 5 s. `docs/epochs.md` describes the result.

All timings are from one 32-core machine that others were using. The load average is beside each.

## The closing

The first design had three steps: `q` members store the successor, members sign seals of their certified heads, and a consensus decides a manifest of `q` seals.
Working through wipes changed each of them.

| Question | Options | Choice |
| --- | --- | --- |
| How does a wiped member avoid signing twice in a ballot? | Numbered ballots with a stored number do not survive a wipe. Acknowledgments that a ballot is "stable" need another phase and nonces. Ballots that expire in trusted time are covered by the wait that a rejoin already has. | Expiring ballots. They also need no view-change messages, since the clock starts each one. |
| Must `q` members store the successor before anyone seals? | That step has a race of its own: a member acknowledges, is wiped, and rejoins before the others have stored it. | Dropped. Only a prepare certificate matters, and once its ballot has expired an honest co-signer answers every rejoin. |
| Are seals separate messages? | `q` seals are `q × n` heads in each proposal. | No. A member prepares only heads that cover its own, so the prepare vote is the seal. |
| What certifies a head that only the closing delivers? | Its ready certificate: a voter that holds a longer chain may lack the one for exactly that link, and it gives no release time. Requiring equal heads lets liars fail a ballot with each hidden certificate. A new kind of proof changes the store, both verifiers and the catch-up. | The commit vote is an ordinary vote on a block with the confirmation of each head. No other format changes, and a planned drain before the seal became unnecessary. The cost is a limit of 1,023 members. |
| Who proposes? | In rotation, 20 silent liars in a row cost 20 timeouts. | The relay's lottery. See below for the length of a ballot. |
| When does a member lock? | On any prepare certificate that it sees: a liar then reveals the last ballot's hidden certificate to one member in each ballot, for ever. | Only when it commits, and at a restart. |

### The length of a ballot

Simulated with 4 of 13 liars that send tickets and nothing else, 1,000 seeds (`go test ./internal/epoch -run Liars -seeds 1000 -v`):

| First ballots | Median | p99 | Maximum |
| --- | --- | --- | --- |
| 0.5 s, doubling every 4 s | 440 ms | 2.02 s | 6.3 s |
| **0.25 s, doubling every 2 s** | 230 ms | 1.02 s | 1.51 s |

I began with 0.5 s, expecting that 61 nodes on one machine would need it. The test's limit of 4 s then failed on seed 136, where the liars won ten draws in a row. The logs
showed that a ballot's work takes well under 0.25 s, so the same time now holds more draws. The bound stays a probability.

### The model

`model/closing` has one link, two successors and up to three ballots. `go test ./model/closing -long -v`:

| Members | Liars | Ballots | Restarts | Wipes | States |
| --- | --- | --- | --- | --- | --- |
| 4 | 1 | 2 | 1 | 0 | 2,239,585 |
| 4 | 0 | 1 | 0 | 2 | 190,935 |
| 4 | 1 | 3 | 0 | 0 | 36,414,169 |
| 4 | 0 | 2 | 0 | 1 | 19,562,634 |
| 7 | 1 | 1 | 0 | 1 | 1,705,928 |

2,000 random executions cover 7 members with a liar, three ballots and four wipes. The model found no fault in the rules. Each of 11 mutations violates a property, among them
a rejoin that omits the seal, the lock or the link. One mutation made the random walk loop between two commits, which was a bug of the model.

Five mutations of the Go state machine were tried against its seeded test. It caught three. It missed "ignore the report in a rejoin answer", because gossip restores the report first,
and "prepare heads that are not held", because its stand-in for the engine has no payloads. `TestPrepareRule` now checks both directly.

## Stores and member indexes

| Option | For | Against |
| --- | --- | --- |
| One store, with stable slots for members | Cursors and reads do not change. | Every link needs its roster and an index translation, in most files of the store. A new member must fetch all history before its first vote. |
| Rosters with holes, so that indexes never change | No translation | `n` is the length of a list in every protocol. |
| **One store for each epoch** | The store changes by about 40 lines. A new member votes at once, and fetches old epochs beside that. | A layer that joins reads (`internal/history`), 20 MB of files for an idle epoch at 61 members, and one id lookup for each epoch. |

Heights restart in each epoch and only sequences continue, so the engine and the catch-up needed no change. A record's digest has the cluster id and the sender's name, and no roster.

## Evidence

A proof carries the rosters up to its own epoch, so that an auditor needs only the first roster: 38 KB for each epoch at 61 members. Rosters up to the *current* epoch would have made old proofs
change. An exporter may have no key in an old epoch, so an export is a signed container of unsigned parts.

Found while designing: addresses are not signed, so a liar that passes on a successor could have sent every node to wrong addresses. A node keeps the addresses that it knows.

## The pause

`quorate dev` with `f` nodes killed and a publisher at each other node. The figure is the longest publish.

| Version | Members | Load average | Pause | Refused |
| --- | --- | --- | --- | --- |
| First | 7 | 78 to 80 | 1.08, 1.29, 1.12 s | 0 |
| First | 61 | 98 to 129 | 4.48, 5.53, 4.46, 3.96, 4.22 s | 1 |
| No fast redial after a roster mismatch | 61 | 172 to 268 | 6.10, 5.65, 4.37, 6.21, 4.28 s | At least 6 |
| Also no pause after a failed fetch of the successor | 61 | 90 to 114 | 3.72, 3.24, 3.33, 3.93, 3.58 s | 0 |
| The same | 61 | 47 to 60 | 3.37, 1.95, 1.84, 1.93, 2.17 s | 0 |
| Also ballots of 0.25 s | 61 | 62 to 140 | 2.88, 3.72, 4.85, 2.80, 2.02 s | 0 |
| The same | 7 | 68 to 86 | 0.78, 0.75, 0.87, 0.95, 0.77 s | 0 |

The load differs too much to credit any one change. I guessed that the last nodes had missed the decision. A log line showed otherwise: in the fourth row all nodes knew it within 0.27 to 0.53 s.
They then took up to 1 s to write the roster and create the store, and the cold start of connections, time, relay and opening entries took about 2 s.

Counting the rejoin wait from the start of the process, and not of the epoch, avoids 2 s in every row. Not tried: keeping connections and trusted time across the change, and creating the store's files during the ballots.
Not measured: separate machines.

## Under load and attack

The harness got the action `change_roster` and five behaviors for the closing. No run violated a safety rule. They found three faults of availability, all at 61 members.

| Finding | How it showed | Cause | Change |
| --- | --- | --- | --- |
| A rotation without a restart was refused | `roster-members-down.toml`: 503 for a minute | `apply` counted a node that still runs with its old key as absent. A restart with the new key makes it absent from the old epoch instead, so no more than `f` firms could rotate, and none while `f` were down. | A node tells members the key in its file. |
| A pause of 14 to 22 s after 20 keys were replaced, even at 200 a second | `byzantine-stolen-key.toml`; 2.7 s with the same members killed | Only a roster mismatch ended the fast redials, and an unknown key did not. About 100,000 doomed handshakes filled the accept budgets and the machine. Round trips of 0.5 s then stretched every timeout. | Any refusal ends them. The behavior's own dials were also spread over its 20 members, since they share the machine, so the two changes are not measured apart. |
| The busiest sender lost its time and peers for 12 s after a change | `roster-crash-and-wipe.toml`. With `GODEBUG=gctrace=1` at 4 members, 47 collections against 4 to 6 at the others, each with a goal at or below the live heap | About 3,000 waiting publishes exceed the soft memory limit. The collector never pauses, the node slows, and more requests wait. | The limit follows the live heap. |

My first guess for the second was a block sent before every member had trusted time. The run with killed members refuted it.

One closing in four took 3.2 s under `false-seals`. A temporary log of each ballot, on a starved machine, showed members that prepared different proposals because they had few tickets
after a quarter of the ballot, and members that lacked the proposed heads. A member now waits for `q` statuses, and fetches a sealed peer's links without the usual lag. The machine was too noisy to measure either.

Most runs at 61 members failed `availability` with 429 `overloaded`, often before their first event, at load averages of 130 to 900. There `byzantine-ignore-closing` paused for up to 9.4 s, and
`roster-crash-and-wipe` at 3,000 a second for 11 to 13 s. `byzantine-split-closing` and one run of `byzantine-false-seals` passed. At 61 members these scenarios have not run on a quiet machine. At 7 members and 100 a second, all pass.

Rejected: sending the decision to all before a node leaves. It would save about 0.4 s when liars let only one member decide, and cost `n²` certificates.

Left: a node accepts 500 handshakes a second from all hosts together, so a flood of connections delays the new epoch's. Keeping connections across the change would remove that.

## Rules and limits in detail

As built at `dea746a49`.

### Closing an epoch

1. **Seal.** A node that learns of a fully signed successor stores it, tells the others, and casts no more votes in the epoch. Its locks
   at that moment are its *sealed locks*. They cover every link that it has confirmed. It ignores a successor in which more than `q-f-1` hosts leave.
   A host stays if it keeps its node key, or has signed that it holds its new one. `apply` collects those statements, and they travel with the successor.
   A node that an earlier release sealed has none, and asks the hosts for them itself.
2. **Decide.** The sealed nodes agree on one *closing*: a successor, and a head for each sender.
3. **Continue.** Every link up to those heads is delivered, and none beyond. Each node starts new connections, time rounds and a new
   store for the next epoch, in which heights restart and sequences continue.

The decision is made in *ballots*. One starts at each eighth of a block lifetime in trusted time, and is named by its expiry, one lifetime later.
After each lifetime since its seal, a node joins half as many ballots, down to one in eight, so a slow network decides too.

| Step in a ballot | Rule |
| --- | --- |
| Draw | Each node sends a ticket of a verifiable random function, the ends of its chains and the ballot of its best prepare certificate. Once `q` members have joined, the lowest ticket proposes, so two ballots in three have an honest proposer. |
| Propose | The closing of the best prepare certificate, or else the proposer's successor and the ends of its chains. |
| Prepare | The node has rejoined. The proposal has a prepare certificate that is not below the node's lock. Or it has none, the node has no lock, it has stored the links up to every head, and the heads cover its sealed locks that no rival outranks. |
| Commit | The node has prepared, has `q` prepare votes, and has joined no later ballot. It stores that certificate, which is its *lock*. |
| Decide | `q` commit votes. |

A link is delivered on `q` votes, and a closing needs `q` prepare votes. An honest member is among both, so the closing covers every delivered link.
A commit vote is a vote on a block that lists the closing and the confirmation of each head. The closing is therefore also a confirmation certificate, and
gives a release time to the links that only it delivers.

**Conflicting locks.** Each sealed node fetches the locks that its peers announce, and those of a proposal. Of two branches it keeps the one with the higher round.
A delivered link has a higher round than all its rivals, so an outranked lock was not delivered. A certificate that was hidden can still outrank a prepared chain, so the node keeps every link that it has prepared.

**Restarts.** A node signs in a ballot under the time bounds of a vote on a block, so the wait of a [rejoin](../docs/architecture.md#every-start-is-a-rejoin) outlasts
every ballot that it may have signed in. A sealed node's answer to a rejoin carries its successor and its best prepare certificate. The rejoining node stores both before
the answer counts, and locks the best certificate. A process counts that wait from its own start, so a new epoch does not repeat it.

**Links off the closing.** A closed epoch delivers a link only once the closing's head or a confirmation proves that it lies on the closing's chain. A node keeps any delivered links beyond a head,
logs them and no longer serves them. If the closing contradicts its chain, it serves none of that chain and is not ready until it has an empty `data_dir`.

### Upgrade

A *self-successor* has the same members, keys and limits, and the closing alone authorizes it. For a [later protocol](../docs/upgrades.md#a-later-protocol), each member that has staged a binary signs a statement.
`(q+n)/2` of them, rounded down, seal every node, unless a signed successor or a recovery competes. A node stores the new epoch, and casts no vote in an epoch of another protocol than its own.

The epochs of earlier releases have [three phases](../docs/formats.md#three-phase-epochs), in which this release casts no vote. A node is sealed from its start, rejoins, and closes such an epoch into a
self-successor with the [initial](../docs/formats.md#optional-terms) `stamp_window`. Until a quorum has upgraded, the node reports `no_quorum`, serves its disk, and is not live.

- A closing that the earlier release began is completed first, and its successor is then closed too. A [recovery](../docs/epochs.md#recovery) upgrades in the same step.
- The first release delivered on a certificate that one absent node may hold alone, so the closing also covers the *ready locks* on the disks of its voters. They rank below every certified link,
  and a later incarnation outranks an earlier one.
- If a faulty sender has signed two ready entries of one height in epoch 1, the members sign *inventories* of their locks. A voter gives up a lock only if `n-q+f` members other than the sender lack it (40 of 61),
  or if all of them have answered without a certificate. If honest members hold both entries, the upgrade can so wait for an absent member, which the log names.
  If that cannot return, all others set `restore_without = ["NAME"]` and restart. It then counts among the `f`, and may hold a bulletin of that sender that the group discards.
- A roster file of the earlier release still starts a node, and verifies all evidence. `roster next` needs the result of `roster fetch`.

### Nodes that miss a change

- At its start, a node asks the members' roster addresses for a later epoch. It accepts no link until `q-1` have answered or all others have failed, and then asks the rest until each has answered.
- A node whose handshake with a peer fails asks that peer for the adopted successor of its epoch, on a connection of its own. The answer carries its signatures and its
  closing. A node answers the keys of its rosters, each up to the epoch that removed it.
- A node whose key is only in a successor waits, reports `epoch_pending`, and asks the members once a second, at [all their addresses](../docs/network.md#addresses).
- Each node fetches the links of closed epochs that it lacks from the current members, oldest first. It votes meanwhile. It publishes once it has its own earlier
  links, and is live once it has all.
- It continues without such links only once a [restore of the whole group](../docs/operations.md#restore-the-whole-group) has declared them lost.
- A roster's addresses are not signed. A node's rosters and `roster fetch` take from an installed successor only the addresses of added members, and the moves that `roster status` lists.
  From a peer they take only those of changed members.
- `apply` counts a member that the successor moves only if it answers at the new address. For any other connected member, it sends the peers the address that this member announces.

| In `data_dir` | Holds | If damaged |
| --- | --- | --- |
| `roster.json` | The adopted rosters with their closings, from epoch 2 on | Fetched from peers |
| `addresses.json` | The members' [candidate addresses](../docs/network.md#addresses) | Taken from `roster_file` and from peers |
| `epoch-N/` | The [store](../docs/storage.md), checkpoints and synchronization log of epoch `N`. Those of epoch 1 are in `data_dir` itself. | As for epoch 1 |
| `seal`, in an epoch's directory | The successor, with the statements of the staying hosts or the best prepare certificate | Counts as [lost state](../docs/storage.md#lost-state), and is restored by the rejoin |
| `unretained/` | Exports and stores of the bulletins that a recovery has given up | The node does not read it |
| `prepared-links/`, in an epoch's directory | The undelivered links of the closings that the node has prepared, until it has delivered the epoch | Fetched from peers |
| `accept-history-loss`, in an epoch's directory | Nothing. With it, an operator lets `apply` give up the bulletins that no running member supplies. | Created again by hand |
| `lost-links`, in an epoch's directory | Nothing. An earlier release has recorded that no member has the epoch's last links. It counts until the next restore of the whole group. | The node waits for those links |

### The pause

The pause runs from `apply` until every running honest member is ready again. These figures are from one run each of `quorate-harness run scenarios/NAME.toml` at `54cec55`:
61 members and 3,000 bulletins a second, on one 32-core AMD EPYC machine.

| Scenario | Faulty members | Pause of each change, s |
| --- | --- | --- |
| `roster-members-down` | 20 down, and all 61 get new keys | 1.5 |
| `roster-expel-and-add` | 20 liars are removed, and added again | 2.4, 1.9 |
| `roster-crash-and-wipe` | 20 lose their power, then 20 their disks, then all 61 crash | 2.2, 2.4, 7.9 |
| `byzantine-stolen-key` | 20 thieves, whose keys are replaced | 2.3 |
| `byzantine-split-closing` | 20 liars and two successors | 2.7, 2.6, 2.8, 3.0 |
| `byzantine-false-seals` | 20 liars | 2.7, 2.5, 3.2, 2.7 |
| `byzantine-ignore-closing` | 20 liars | 2.3, 2.8, 2.6, 2.2 |
| `byzantine-silent-proposer` | 20 liars | 3.0, 2.7, 2.8, 3.9 |

The closing mostly took 0.4 to 1.5 s. The rest is the start of the next epoch: its store, connections, first time round and opening entries. A faulty member that wins a
draw costs one more ballot, at first 0.25 s, so the pause has no fixed bound: with `f` liars, the closing takes over 2 s in up to one change of 6,500.
Above 100 members a ballot takes 1.25 s by default, and the pause is not measured.

### Limits

- A seal cannot be undone. `apply` refuses unless `n-f` nodes of the successor can vote under its limits, but a group that loses them afterwards waits until they are back.
  A host that stays counts by its status at the end of the check, and a new host by its answer to the probe, which can be seconds older.
  A smaller roster can have a smaller `f`: with 20 of 61 down, remove one of those too, or repair one, to remove another firm.
- If a host leaves, `f+1` that stay must report the whole history. If they report `history_unavailable`, a stopped member may have the last copy.
  They then count only after the operator has [given those bulletins up](../docs/setup.md#change-the-roster). A node that was restarted with a new key counts as a new host.
- A node cannot check a claim of intact state. If liars raise the count to `n-q+1` after a restore, no recovery follows, and sequences that no answer covers can be reused.
- Anyone who holds a fully signed successor and a member's node can apply it, until the group has adopted another. Do not complete the signatures of a draft.
- One change removes or moves to new hosts at most `q-f-1` members, 20 of 61, so that an honest member with all bulletins stays.
- A faulty sender that has collected hidden certificates can reveal one in each ballot. That fails the ballot only if the voters cannot fetch and store its links in time.
- A node that loses its disk before the upgrade ends counts among the `f`.
- A node that loses its disk knows only the epochs of its `roster_file` until it reaches an honest member's address. Until then it trusts their keys, also replaced ones.
  It does not start if the file lacks its key. Update the file after each change.
- Old keys that leak count among the faulty members of their epoch. A verifier that has the closing refuses their evidence beyond its heads. Below the heads, only [pinned](../docs/auditing.md#keys-that-leak-later) evidence withstands them.
- If an epoch's retired keys and `f` current members make one of its quorums, a node takes a peer's link of it only if `f+1` current members have it, or its digests lead to the closing.
  One honest holder suffices for the digests, but the node then follows the whole chain before it stores the first link, and cannot pass an undeclared gap.
  A member prepares new terms only if they have its own pin, so a closing has those of at least `q-f` honest members.
- A proof, an export or an archive file of epoch `N` carries `N` rosters, about 38 KB each at 61 members. A roster file has at most 15 MiB.
- A node keeps one open store for each epoch, and looks up each id in all of them.
