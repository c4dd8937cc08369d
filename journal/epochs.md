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
