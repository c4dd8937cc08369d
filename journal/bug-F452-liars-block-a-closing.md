# F452, F453: liars keep a sealed group from closing

Found by a model-run check, with faulty members on real processes.

## F452: busy disks

**How it showed.** With syncs of 5 ms, one member revealed a hidden certificate every 0.5 ms. The group was still sealed after 40 s.

**Cause.** The closer took the engine's chains only at an instant without any pending write, and each reply with locks made it wait for another such instant.

**Fix.** `Engine.TakeStoredChains` copies the chains, and returns the copy after its sync. A voter waits for two such copies after it first holds a proposed head, since the first may precede the reply. Later replies do not prolong that wait.
Refusing unrequested locks would not do: a liar is asked too.

**Cost.** A voter that had to fetch a head waits for one more tick of 5 ms.

**Tests.** `TestEpochClosesWhileAFaultySenderKeepsEachDiskBusy`, `TestUnrequestedLocksDelayNoPrepareVote`.

## F453: the rate for locks

**How it showed.** Four liars of 13 gave each ballot's proposer a large chain. The voters' requests for tips used up their rate at the proposer, which then dropped their requests for the proposal's chains.

**Fix.** The proposer gives each voter one copy of each proposed chain in a ballot, whatever that voter's debt.

**Cost.** The send queues bound its memory, as before.

**Test.** `TestVoterGetsTheProposedChainAfterItHasUsedItsRate`.

## What remained (K317)

It has [since been fixed](bug-K317-hidden-chains-prolong-a-closing.md).

A ballot still fails if the proposer cannot send the revealed chains to all voters in time, or if they exceed its send queues. By calculation, 1.25 MB for 40 voters is more than the 32 MiB of those, if several chains meet.
Two directions are untried:

- The proposer proposes the chains that it had at the start of the ballot, before its ticket is known. Liars then need one chain for each honest member.
- A status announces only the sealed locks that the member still demands, which never grow. The set of chains to spread is then finite.
