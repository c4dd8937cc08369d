# Closing an epoch whose locks conflict, and the upgrade

**Problem.** With three phases, certified links lay on one chain, so a closing compared heights. With [two](two-phases.md), members hold conflicting locks, and liars can reveal a higher certificate after any seal.
Groups of earlier releases must also reach two phases without an operator, although the new binary has no code for their votes.

**Choice.** The closer keeps three chains for each sender, each of at most one window: that of its seal, the best one that it has seen, and that of the ballot's proposal.
It prepares heads that it has stored, and that cover its sealed locks unless a rival outranks them. The engine needs no frozen state. [Epochs](../docs/epochs.md#closing-an-epoch) has the rules.

The ready locks of the first release are the lowest rank of the same rule. That replaced their claims, denials and watcher, and the API's refusals of unsettled bulletins.

## Options

| Option | Verdict |
| --- | --- |
| Finish all locks first, and close over delivered links only | A member that has prepared casts no more ready votes, so a late lock blocks the others. A recovery and an upgrade have no votes at all. |
| Prepare only the engine's own lock | One hidden certificate a ballot, shown to one voter, fails every ballot. The model has it as a mutation. |
| Keep prepared chains as locks in the store | A rejoin can outrank them, and a prepare certificate may still decide them. They have files of their own, one write a ballot at most. |
| Keep only the last prepared and the committed chain | A proposal with a prepare certificate would then need its links. A recovery must complete such a closing even if no backup has them. |
| Announce rounds in the status | Unnecessary. A member asks for each tip that it lacks, and the holder of the lower round yields. |
| Keep claims and denials for ready locks | A denial proved something only because each rejoin restored those locks, and the new rejoin does not. |

## Wrong guesses

- **The sealed locks can share the rounds of the merged chain.** The model refuted it with three certificates: a voter sealed with A at round 3 learns of A at round 5, and then refuses the proposer's B at round 4.
  Its vote was for round 3 at most, so it compares with that.
- **Every member reaches the delivered heights of its peers.** A link that the first release delivered has no confirmation, so a peer can only lock it. One of six real upgrades stalled for good.
  A three-phase epoch now closes from its certified heads.
- **A rejoin is always followed by a commit.** An empty group rejoined, closed, began the next epoch as if restored, and skipped to sequence 1.8e15. The seal now records the rejoin.

## Measured

Real groups of 7 members of each earlier release were stopped under 28 publishers: by SIGKILL, by SIGTERM, during a closing, or with two members 4 s behind. Only a quorum upgraded at first.
In 35 runs, and in 3 more with 1 or 16 members, every acknowledged bulletin was at every member, no sequence was skipped, and old and new proofs verified with the first roster.
The quorum was ready 2.8 to 3.5 s after its start, 2 s of which is the wait of a rejoin, on one shared 32-core machine.

The model of the locks has 219,336 states with five rounds.

## What remains

A faulty sender can collect any number of hidden certificates at one height before the seal, and show the proposer a new one in each ballot. The voters then fetch and store up to one window for each faulty sender within the ballot.
On links too slow for that, each revealed certificate costs a ballot. This was reasoned, and not measured with large payloads.
