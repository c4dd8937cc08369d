# Confirmation in the model, and the faster variants

The problem: an outside check of `f8b9345` lost a delivered bulletin within the fault bound (finding A1), and the model had passed.
All counts are from `go test ./model -deep -v`. They are bounded checks, not proofs.

## Why the model missed it

The losing states were among those that it visited. No property looked at them.

- Agreement is about the certificates that exist. It still holds when the only copy of one is gone.
- "No deadlock" stood in for totality. It let the faulty sender be *repaired*: that sender then opened from the highest lock, which finished the hidden link.
  A sender that stays silent was never tried, and one with two stamps was exempt.
- Its goal was that a *new* batch is delivered. Nothing recorded what had been delivered, so a wipe erased the obligation together with the disk.
- No voter ever stopped for good.

The lesson: write each promise as a property in the promise's own words, and keep what it obliges outside the nodes' disks.

## What it checks now

`delivered` is a history variable. *Totality* runs a recovery from every state, without the sender, the liars or any unsaved certificate, once for each
set of voters that may stop within the bound. *Completeness* records each head that a rejoined voter shows after a delivery, so the `q` readings may be at different times.

With the old rule (`DeliverUnconfirmed`), the search finds the loss at n = 7 with one liar, even if every lock is resubmitted whatever the promise:

| Steps in the counterexample, not minimal | Wipe | Permanent stop |
| --- | --- | --- |
| Opening entry | 14 | 13 |
| Two stamps | 21 | 13 |

With confirmations all six properties hold, also at n = 5, 6 and 8. [The manual](../docs/testing.md#the-model) has the state counts. The model disagreed with no rule of the design.
Totality needs no resubmission of locks. Each of these changes breaks it:

| Mutation | Violates |
| --- | --- |
| `q-1` confirmations deliver | Completeness |
| A ready lock is confirmed without its certificate | Totality |
| A higher promise, or abstention from a fork, forbids a confirmation | Totality |
| A voter accepts a chain beyond the window, or a certificate at height `h` delivers `h - window + 1` | Totality |
| A rejoin merges a peer's undelivered head only as a lock, or a head counts before its member has rejoined | Completeness |
| A rejoin waits until the reported heads are delivered | No deadlock |

A confirmation changes no disk, so the model casts each as early as possible, and no recovery may use a confirming certificate. That is the worst case for
both properties, and it added only 12 to 39% to the states of the earlier configurations. Its price: the model has no delivered head for each node, so it does not check the upgrade
from old data directories. By reasoning, that needs a voter to confirm its certified head even if it has delivered it.

## The sender that is blocked at its last link

Finding A13. With a window of 2 the checker finds it (`FillWindow`): some voters lock the last link, and the others have promised a higher incarnation.

| Option | Verdict |
| --- | --- |
| More links for opening entries | The same split occurs at whichever link is the last. |
| Accept a ready entry below the promise | The checker finds a fork (`AcceptReadyBelowPromise`). |
| Accept it given the echo certificate of a later opening entry, and ignore certificates below the promise | Deadlocks, by reasoning: two voters' locks can then no longer release each other. |
| A ballot that renumbers the last link and adds none | Recovers from a full window in the model, see below. Each lock needs a proven number, which changes the entries, the disk and the rejoin. |
| Exponential backoff of the sender | Chosen. No voter and no format changes. |

**The rule.** A sender's 32 pending batches count from its delivered head, and follow a delivered opening entry. If a new opening entry would continue `k ≥ 1`
undelivered opening links, the sender signs it `500 ms × 2^(k-1)` after its start or its previous one. A delivery ends the wait. The 64th link then takes a wait of 17 years.

The model has no clock. It checks the consequence: if the sender leaves one link free while faults continue, it always recovers (30,651,299 states with a window of 3).
This avoids the blocked state and does not leave it, so a chain that an earlier release already blocked stays blocked.

## The variants

Commit `a917977` has the model of three steps, each of which includes the ones before it: `model/variant.go`, and `go test ./model -run Variant -deep`.

**1. Unique stamp.** The batch fixes both bounds and names its predecessor. The ready entry is unsigned, follows from any valid echo certificate, and excludes
it from its identity. Confirmations stay: without them the opening entry still loses a delivery. "No deadlock" needs no exemption for two stamps.

**2. Single lock.** With unique stamps, echo-certified entries are totally ordered by *rank*: incarnation number, then height. Tendermint's rule then replaces the
set of ready locks, their release, and the proofs of forks.

| Action | Rule |
| --- | --- |
| Echo an opening entry | It is above the promise or is the promised entry. Its chain has room. Its *justification*, the echo-certified entry that it continues, ranks at least as high as the lock. |
| Accept a ready entry | It is not below the promise, and its chain is held and fits the window. No lock forbids it. The lock becomes the higher of the two. |
| Certify, or merge a rejoin answer | The lock becomes the higher of the two, and the promise rises to its opening entry. |
| Open, as the sender | Continue from the highest lock that a voter reported. |

**3. Group ballots.** A ready certificate delivers, and there are no confirmations. A number is a pair of the group's *round* and the sender's counter.

- A round starts with `q` requests, and rises by one. Its leader proposes a *ballot* with counter 0, justified by the highest lock.
- A ballot is echoed and accepted like an opening entry, but adds no link and needs no room. It is locked with its own number, and can justify a later entry.
  Its ready certificate delivers its chain, and *finishes* the round.
- A voter echoes the sender's opening entry only in a round that it knows to be finished. The sender opens only in such a round, and attaches that certificate.
- A voter requests a round if its lock stays undelivered or its round unfinished.
- Completeness reads locks, and the reader must then deliver the highest one.

The design's outline, a group's opening entry that raises the incarnation by one, is not enough. The checker shows what the rules above add:

| Without this rule | Counterexample |
| --- | --- |
| The sender's numbers wait for the round's ballot | A faulty sender outbids each ballot, and the delivery is lost. |
| A ballot takes no link | A faulty sender fills the window first, and the delivery is lost. |
| A ballot is locked with its own number | An older echo certificate justifies a fork. |
| The sender opens only in a finished round | It takes the round from one voter, which is then wiped. Nobody finishes that round. My first rules had this defect, and a random execution found it. |
| Completeness reads locks | `q` heads miss a delivery. |
| A rejoin merges echo locks | A fork. Today that costs only echo uniqueness, but with a single lock agreement rests on it. |

All six properties hold for all three:

| n | Sender | Liars | Entries | Restarts | Window | 1: states | 2: states | 3: states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | Byzantine | 1 | 4 | 0 | | 7,452,625 | 6,750,421 | 20,773,457 |
| 5 | Byzantine | 1 | 3 | 0 | | 415,242 | 394,974 | 1,666,167 |
| 4 | Byzantine | 0 | 2 | 2 wipes | | 1,049,594 | 1,005,826 | 3,110,996 |
| 4 | Byzantine | 0 | 2 | 1, or a rollback | | 496,098 | 491,381 | 1,835,141 |
| 4 | Byzantine | 0 | 2 | 1 wipe | 1 | 54,348 | 54,348 | 261,845 |
| 4 | honest | 1 | 3 | 0 | 2 | 13,340 | 13,340 | 217,084 |
| 4 | honest | 0 | 2 | 1 | | 146,155 | 146,027 | 446,503 |

Each also passed 50,000 random executions in each of six configurations, at n = 4, 6, 7 and 8, with up to 6 entries and 6 restarts.

Not modeled, and needed before anyone builds step 3:

- The requests, the timeouts and the choice of a leader. The recovery assumes an honest leader that hears every running voter's lock.
- Each number must carry its round's `q` requests, in rejoin answers too. Otherwise a faulty sender gives each restarting node an unreachable promise.
- For every step: the deadline in the stamp, how often a batch misses it, and the change from chains with signed ready entries.

## Recommendation for the work on speed

Build steps 1 and 2 first. They take 8 hops in place of 10, by the design's count, keep confirmations, and remove code: the sender's second signature, lock release and fork abstention.
Before that, measure how often a batch would miss its deadline under a slow relay, because each miss costs an opening entry.

Step 3 saves two more hops and ends the sender's backoff, and the model found it sound. Build it only if a measurement then shows that the confirming cycle dominates p99 with 20 faulty members:

- It adds a view change for each sender. Any faulty sender can cause one at will, and faulty leaders prolong it.
- Completeness, exports and checkpoints wait for reported locks. One faulty sender can thus keep every node's `complete_through` a view change behind. A certified head takes one cycle under any honest relay.
- A release time would mean "irrevocable since", with delivery up to `f` failed rounds later.

Nothing here was timed. Step 3 only adds to steps 1 and 2, so building those first wastes nothing.
