# Recovery is a change of epoch

## Problem

A restored group voted again in its old epoch. Three restores of four nodes from the same backups gave three bulletins the sequence 2. A member that was left out held another
certified chain, and any node could fetch it (F108, F284, F265). Code that compared branches found most of those, late, and could not find them without peers.

## Decision

An epoch that may have lost votes closes into a self-successor, whose digest has a floor for all sequences. docs/epochs.md has the rules.

| Question | Option | Result |
| --- | --- | --- |
| Floor | A fixed stride above the heads | Two recoveries from one backup get the same floor. A mutation of the model. |
| | Trusted microseconds, chosen by the proposer within bounds | Works, but needs a tolerance. |
| | **The start of the ballot** | Each voter computes it, and needs no constant. |
| Trigger | Signed reports of the lost-state bit | Members that are wiped in turn, over years, would give a liar `f+1` of them. |
| | **Signed verdicts of the rejoin** | An honest one exists only if fewer than `n-q+1` members were intact. |
| End of the lost state | Once all answers are merged | Those members then pass for intact, and the group votes in the old epoch. A mutation. |
| | At the adoption of any recovery | A backup may hold the prepare certificate of a recovery whose epoch has run and is lost. A mutation. |
| | Only by a rejoin | Nobody is intact, so the group recovers forever. A mutation. |
| | **If the process started before the floor** | No file changes. A restart of all in that instant costs a second recovery. |
| A signed successor in some backups | Complete its closing | Its heads may be below lost sequences, and its new keys may be gone. |
| | **The recovery wins, unless a closing is prepared** | The lock rule stays as it is, and the next epoch recovers. |
| Losses in earlier epochs | A voter accepts what it lacks itself | A lying proposer could give up links that one honest member has, or omit a loss. |
| | **Each voter computes the intersection** | A liar matters only if all honest members lack a link. It can then delay the recovery, as by silence. |
| A member in a rolled-back epoch | `f+1` peers vouch for the other rosters | `f` liars and one wiped node that retired keys have deceived would make all discard their history. |
| | The later floor wins, if `q` current keys signed it | One liar could replay a recovery that it had hidden, or that a restore had rolled back, and every node set its live epoch aside. |
| | **Both, and the node's epoch has no link after that floor** | `TestReplayedRecoveryRollsNoLiveEpochBack`. If at most `f` backups have the later recovery, the others wait for their operators. |

## Numbers

`go test ./model/closing -run Recovery` visits 907,150 states of eight configurations in 2 s. Each of 11 mutations violates the expected property.
`-long` adds 6.0 million states. It refuted "one recovery for each restore": a left-out member can supply a rolled-back epoch while the others prepare theirs.
With four nodes in one process, the seal came 2.0 s after the last start, the closing 0.24 s later, and the first possible publish 0.5 s after that.

## Wrong guesses

- "Every member that helps to close has merged all others." One that is below a gap never has, and the others waited for its list of missing links. It now reports all links above its heads.
- "A closing needs only certified heads, so gaps in the newest backup solve themselves" (F223, F328). A store that has links cannot continue above a gap, so `restore_from` stays.
- "A checkpoint beyond the backups is harmless now." An empty member would wait for its links before it answers any rejoin, so a restored node still deletes it.
- "The last recovery decides a rollback." After a change of keys and another restore, its signers were unknown to a member that had stayed in a rolled-back epoch, which then never joined.
  Any recovery that its keys have signed now counts. A liar gains nothing, since it could offer the rosters up to that one, and the check of the last links uses that floor, not one that unknown keys signed.
- The upgrade tests ran on extracted copies, which count as restored. They had tested the restore path, and never a plain upgrade.
- A floor from sources that were all ahead would stop every sender until that time. The limit does not apply to a chain whose head is above it already.

## What remains of the comparison

Chains that forked under earlier releases, or by an unmarked rollback, still exist. A node asks its peers about its stalled heads, and stops serving a sender that `f+1` contradict.
[K92](bug-K92-discarded-branches.md) has the checks of fetched links and of exports, and what no rule can do after such a fork.
The wait of reads for a first comparison and the rules for peers that lack a link were deleted too, and came back. Asking `f+1` peers in turn takes 5 s at 61 members and 22 minutes at 1,000, by calculation.

## False claims of intact state (K90)

One member with its own disk and `f` liars gave `n-q+1` claims, and the restored members voted in the old epoch. With `c` merged claims, at most `n-c` honest members are not known to be intact,
and a certificate has `q-f` honest signers. So `n-q+1+f` claims are safe after any loss. `q` would be too, but no group of two reaches it.

| Who needs that many | Result |
| --- | --- |
| Every node | A wiped node waits beside `f` absent members, and so does the group after a power loss. |
| A node with lost state that has more than `f` reports of lost state | Not enough: it votes before the other restored members have started. A mutation. |
| A copy, until all outside `restore_without` have answered | Not enough: the answers then change nothing. A mutation. |
| **Both** | 450,835 states of two configurations with a liar and an intact member hold. |

An intact member needs no margin: `f` of them and the liars are no quorum, and more include a signer of every certificate. An empty directory is no report, since a late first start has one too.

**Cost.** A restore or damage of more than `f` members at once now gives a gap, unless `n-q+1+f` others are intact. One copy beside `f` absent members waits for one of them, or for `restore_without`.
`f` liars that report a loss beside one true loss can force a gap, or keep that node from voting until its `restore_without` names them.

**The bound.** A node still votes on `n-q+1` claims if at most `f` report a loss, and it is no copy or has left the others out. At four members, D is absent, and A has lost its state:

| Run | B | C | D |
| --- | --- | --- | --- |
| 1 | Honest | Honest | Down. No link is lost, and A must vote for the group to progress. |
| 2 | Honest, and has missed the last link | Has certified that link with A and D, and denies it | Down, or lost |

A gets the same messages in both. It cannot recover either: one report must not start that, or a liar could. So the members in `restore_without`, and those that rejoin on an empty or damaged directory
without the mark, count among the `f` with the liars. `TestFewClaimsSufficeOnlyWithoutASignOfAGroupRestore` has both sides of that bound.

## More than 1,023 members (K91)

A closing is one block with an entry for each head, and a block had at most 1,024. A certificate may now have `n+1`. A relay's block keeps the old limit, which the 128-byte bitmap of
rejections needs; no vote of a closing rejects anything. Splitting the closing into several blocks would have needed a rule that binds them, and a Merkle root of the heads a new form of proof.
At 4,096 members the certificate has 358 KB. Only the evidence is tested at that size: no group of more than 1,000 processes has run.

## Rules and limits in detail

As built at `dea746a49`. [F402](bug-F402-recovery-delivers-an-outranked-lock.md), [F414](bug-F414-liar-chooses-the-bounds-of-losses.md) and [F449](bug-F449-kept-loss-statements.md) have changed the heads, the losses and the statements since.

### Recovery

If fewer than `n-q+1` members have [all their state](../docs/storage.md#lost-state), as after a [restore of the whole group](../docs/operations.md#restore-the-whole-group), a delivered link may be on no disk.
So it may if more than `f` report lost state and fewer than `n-q+1+f` claim to have all, since `f` claims can be false.
The group then votes no more in that epoch, and closes it into a [self-successor](../docs/epochs.md#upgrade).

| Step | Rule |
| --- | --- |
| Merge | A [rejoining](../docs/architecture.md#every-start-is-a-rejoin) node fetches the links and locks of every member that is not in `restore_without`, and then signs a *loss statement*. |
| Seal | `f+1` statements seal every node, so liars cannot start a recovery. They replace the seal for a signed successor. |
| Decide | As above. The successor's `sequence_floor` is the start of its ballot in microseconds, which must follow the voter's seal. Its `losses` are the skipped links, and those of earlier epochs, that all those members lack once they have [adopted](../docs/storage.md#adoption) their archives. |
| Continue | Each sender continues above the floor. Voters accept no sequence above their trusted time in microseconds, so the floor exceeds every lost sequence, also of a recovery that was rolled back. |
| End the loss | A process that started before the floor has cast no vote in the new epoch, and counts as intact there, unless it has seen the floor in the future. |

A closing that has a prepare certificate in some backup is completed as it stands, and the group then recovers from the next epoch. A restart of the whole group before the new epoch's first votes repeats the recovery too.

A member that was left out has a longer chain, never another one. It exports the excess, and serves the retained history. If it has an epoch that the group has lost, the rosters with the later floor count,
provided that a quorum of the node's current keys has signed one of their recoveries above the node's floor, more than `f` peers have adopted them, and the node's epoch has no link after the last such recovery. Peers that refuse the node's handshake supply them.

### Conflicting histories

Two members can have different bulletins at one sequence after a restore without the mark in `ORIGIN`, or under an earlier release. Nodes compare their delivered links with one peer after another,
and find that within seconds if enough peers have those links. A conflict outlasts a restart and a change of the roster.
At its start a node asks all peers at once, and reads wait a few seconds for a quorum to agree. It is not live while it cannot compare a quorum's heads.
It compares fetched links with its peers before it stores them, unless it has been live since its last outage, or `f+1` peers have stayed connected since before those links.

| Problem | Meaning | The node | You |
| --- | --- | --- | --- |
| `peer_history_conflict` | At most `f` peers report other links. | Reports it. | Ask those members for their status. |
| `history_conflict` | More than `f` do, or an epoch's closing does, for the named senders. One suffices if it has another certified link than unproven fetched history, or if fewer than `f` peers neither do so nor lack the link. | Is not ready, and answers 503 `storage_unavailable` to each read that covers such a sender, and to each publish if that sender is itself. It gives its peers none of that sender's links or ids, and deletes nothing. | Stop it, move `data_dir` aside as evidence, and start it with an empty one. |
