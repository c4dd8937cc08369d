# Byzantine behaviors at 61 members

Problem: most behaviors had never run at full size with two phases. Each row is one run of 4 to 6 s (`twins`: 9 s) at 3,000/s, with 20 faulty members. Times are in ms.

The 32 cores were shared with other work, at a load average of 100 to 700. *Lag* is the p99 of the harness's own scheduling lag. With a lag of 16, `steady` itself refused a third of the load.
So a row with a lag of 10 or more says little about its behavior, and no row is a benchmark.

At `bd12b62`, before the changes for [K200](bug-K200-senders-served-through-witnesses.md):

| Behavior | Refusals | Changes of relay | p50 | p99 | Lag |
| --- | --- | --- | --- | --- | --- |
| `alternate-stamps` | 4,183 | 7 | 2,992 | infinite | 10 |
| `backdate` | 0 | 3 | 115 | 286 | 5 |
| `censor` | 0 | 1 | 90 | 264 | 8 |
| `churn-relays` | 0 | 4 | 111 | 324 | 4 |
| `corrupt-votes` | 0 | 4 | 84 | 288 | 4 |
| `crafted-signatures` | 0 | 1 | 58 | 142 | 3 |
| `delay-forwards` | 0 | 0 | 48 | 84 | 3 |
| `delay-replies` | 0 | 1 | 43 | 92 | 2 |
| `drop-forwards` | 0 | 0 | 40 | 69 | 3 |
| `drop-replies` | 0 | 4 | 60 | 167 | 2 |
| `extreme-times` | 0 | 0 | 32 | 57 | 2 |
| `false-latest` | 0 | 3 | 75 | 194 | 2 |
| `false-rounds` | 0 | 4 | 396 | 1,922 | 18 |
| `first-start-silent` | 0 | 0 | 30 | 49 | 1 |
| `first-start` | 0 | 0 | 37 | 68 | 2 |
| `flood-forwarders` | 0 | 1 | 34 | 88 | 3 |
| `flood-relays` | 0 | 17 | 269 | 916 | 6 |
| `flood` | 0 | 7 | 43 | 153 | 2 |
| `forge-replies` | 0 | 3 | 45 | 105 | 2 |
| `frame-relays` | 0 | 1 | 46 | 109 | 3 |
| `invalid-votes` | 0 | 0 | 28 | 50 | 1 |
| `late-certificates` | 0 | 2 | 37 | 148 | 2 |
| `late-stall` | 0 | 6 | 35 | 155 | 2 |
| `malformed` | 0 | 5 | 47 | 395 | 5 |
| `marginal-relay` | 0 | 0 | 77 | 128 | 4 |
| `mixed-relays` | 1,255 | 3 | 1,387 | infinite | 10 |
| `mixed` | 0 | 1 | 61 | 206 | 2 |
| `partial-relay` | 0 | 2 | 132 | 236 | 5 |
| `pick-readings` | 11,468 | 1 | infinite | infinite | 436 |
| `rare-drops` | 2,838 | 2 | 3,206 | infinite | 20 |
| `reject-victims` | 0 | 17 | 683 | 2,296 | 12 |
| `serve-witnesses` | 0 | 0 | 64 | 1,353 | 3 |
| `starve-victims` | 0 | 0 | 47 | 253 | 3 |
| `steady` | 0 | 1 | 46 | 93 | 3 |
| `twins` | 1 | 9 | 171 | 1,368 | 12 |

After those changes. The host was so overloaded that `steady` failed too, so these show only that the behaviors act and that no other rule is violated:

| Behavior | Refusals | Changes of relay | p50 | p99 | Lag |
| --- | --- | --- | --- | --- | --- |
| `mixed-relays` | 2,989 | 4 | 2,126 | infinite | 20 |
| `pick-readings` | 4,797 | 1 | 3,542 | infinite | 19 |
| `rare-drops` | 12,241 | 2 | infinite | infinite | 129 |
| `reject-all` | 10,768 | 3 | infinite | infinite | 351 |
| `repeat-echoes` | 12,074 | 1 | infinite | infinite | 2152 |
| `repeat-envelopes` | 4,769 | 0 | 4,979 | infinite | 19 |
| `replay` | 3,928 | 3 | 3,166 | infinite | 12 |
| `silent-relay` | 0 | 1 | 132 | 319 | 3 |
| `silent` | 11,557 | 5 | infinite | infinite | 15 |
| `slow-relay` | 5,066 | 2 | 3,392 | infinite | 18 |
| `split-tickets` | 9,645 | 13 | infinite | infinite | 17 |
| `stalling-relay` | 0 | 0 | 330 | 1,034 | 12 |
| `starve-leaves` | 2,711 | 2 | 1,764 | infinite | 14 |
| `steady` | 3,006 | 1 | 4,276 | infinite | 93 |
| `two-stamps` | 7,352 | 3 | infinite | infinite | 16 |
| `unconfirmed-links` | 7,314 | 3 | infinite | infinite | 1218 |
| `withhold-certificates` | 6,207 | 1 | 5,081 | infinite | 12 |
| `withhold-confirmations` | 7,376 | 3 | 6,590 | infinite | 19 |
| `withhold-tickets` | 13,624 | 6 | infinite | infinite | 17 |

Not run: the scenarios with a closing, a restore or a restart. These ran only at 16 members, where each acted and passed: `equivocate`, `false-catch-up`, `false-pongs`, `replay-entries`, `withhold-votes` and the three `hide-` behaviors. `false-rejoin` and `late-release` need events, and were not run with them.

## Findings

- **`alternate-stamps` refuses on an idle host too.** [K200](bug-K200-senders-served-through-witnesses.md#hidden-stamps) has the causes.
- **Honest relays are replaced for stalls that they do not cause.** If the liars withhold their votes, each cycle waits for the slowest of 41 honest members. In the simulation, one pause of 27 ms at any of them makes nearly all complain.
  The others see the same as if the relay had paused, and that must [cost under 50](bug-K30-paused-relay-stall.md). If the liars also complain, 11 honest complaints suffice. In the traces of `reject-victims`, `flood-relays` and `twins`, most complaints were about late cycles.
  Not built: a notice by the relay that it lacks votes, which earns it some time. A faulty relay would send it too.
- **`flood-relays`** has the liars offer up to 860 MB/s on the one machine. Its runs of 4 s on an idle host did not end within 14 s, before or after the changes. The cause was not traced.
- **`stalling-relay`** stays within the limit of 15, or is replaced at its first stall. The limit was not lowered: honest relays on one machine already fail it.
- **`abandon-locks` never acted** in short runs. Its block of one window missed its stamp, and it doubled its lead only once in 4 s. It now starts with 500.
  In 14 s it left 11 windows, with no refusal, a p99 of 371, seven changes of relay and at most 179 MiB a node.
