# The model of the two-phase protocol

The problem: the two-phase design had a model of its locks only. Stamps, openings and progress under active liars were reasoned, and the
implementation simplified the design further. Each earlier review of these rules had found flaws. Counts are from `go test -v`, and are
bounded checks, not proofs.

## One model or four

The model of three phases was one transition system. Here the lock model reaches 3.9 million states with 3 links and 3 rounds, without any
clock, so a single model with ticks was not tried. The concerns separate well: stamps only remove echo certificates, limits on proposers only
remove echoes, and the sender needs only agreement. So the lock model lets any link be fresh in any round from any proposer, and three
small models check the rest. They share one breadth-first search, except for progress, which needs cycles.

## Safety of the simplifications

No violation was found. The last column is what each one depends on, and each has a mutation.

| Simplification | Holds only if |
| --- | --- |
| A round is just a time, with several blocks | An echo blocks rivals of the *same* round too |
| A ready `(link, r)` needs a lock at `r` or later, not the certificate of `r` | The block digest commits to `r`. With mixed rounds, a certificate between them unlocks a delivered link |
| A delivery ends the votes at its height | Echoes that conflict with it still count against its descendants |
| The ready verdict is made at the block's arrival | The stated time is not before the lock. A block that waited for its lock must arrive again |
| Answers are "locked by `t` and still held", without rounds | Locks from before the end of a rejoin have no date, a lock is dated with `earliest`, and sealed answers await the closing |
| Rejoin answers have unsynced locks | The rejoin merges rounds, also of links that it already has |
| A closing covers what was sealed and is still held | The proposer merges all seals in one pass, or repeatedly |
| An opening names its exact position | It has a nonce, and batches name it |

Two surprises:

- The first version of the release model failed unmutated. An answer for `t` at `earliest == t` can precede a lock of the same instant, so it needs `earliest > t`.
- "The sender signs batches before its opening is delivered" was meant as a mutation, and violates nothing: an opening at an exact position
  pins the chain in which the ids were looked up. The sender may thus pipeline its first batches.

## Progress: four attacks

`model/progress` is a game at one height. Honest messages take one tick, and the adversary moves freely between ticks. Rounds are renumbered after each
move, so that an attack without end is a cycle. The first rules were: privileged proposers (the sender and the relay) may do anything, and
others neither repeat nor replace a young lock.

| Attack | Rule that ends it | Mutation |
| --- | --- | --- |
| A voter is kept young with hidden certificates, and refuses the highest one | A higher certificate always replaces a lock | `KeepYoungLocks` |
| Between a finisher's echo and its ready, a privileged liar moves two voters to a hidden rival and has them echo it. That also gives it the next hidden certificate | No echo for one relay timeout after a replacement | `SkipReplacementPause` |
| Liars read `f+1` votes on an honest sender's failed block and add their own. Each failure gives them the certificate that fails the next attempt | Those votes reach only the sender | `PublishSenderVotes` |
| Between the attempts of a finisher that backs off, the liar alternates two links, so that the lock is young at each attempt | Attempts less than a relay timeout apart; or see below | `RetrySlowly` |

The first two were found by reasoning, and the third by the search, in rules that had just been judged sufficient.

Options that failed:

- **Limit the relay's restamps.** That bounds the hidden certificates, and so an honest sender's stall. The second attack needs only one.
- **One wait for all** after a replacement (`PauseEqually`). The liars then get an echo as early as the sender, and win each race.
- **A pause of 3 ticks,** the length of one attempt. Both stalls have no end. From 4 ticks on, both end.

Longest stalls in ticks, with a relay timeout of 4:

| Hidden certificates, alternating | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Honest sender, until a delivery | 8 | 23 | 33 | 63 | 73 |
| Byzantine sender, until a lock is finished or outranked | 12 | 29 | 31 | 47 | 49 |

Certificates below the finisher's cost nothing further: 29 ticks with one, and with six.

## Reasoned, not searched

A finisher that backs off needs another way to release complete answers. A certificate of round `j` that conflicts with a lock shows that the link was not
delivered by time `j`, even if the lock outranks it: a delivery `(link, r)` has `r` above every rival, and a release time of at least `r`. So the lock may be dated `j`.
Liars who keep alternating must let `f+1` honest members hold each new rival for a relay timeout, and those push it at random times.

At n = 4 the voters that certify a rival are the ones that the attack must move, which limits the certificates in reserve. From n = 7 on, liars can collect one
for each relay timeout with `f+1` voters, and spend them on others later. That stall ends, but it grows with the time of preparation.

## Replay on the product

Random executions with fixed stamps run on package `voter`. It differed once in about 100,000 executions: when the disk's records are folded above the
final delivered head, a child of that head returns after a restart if only a rival of the head had removed it. That is the adoption of a valid certificate,
which is always safe, and the replay now treats it so. To test the replay, 15 single changes were made to `voter`
(each comparison of rounds and times, the sync before a vote, the echoes of excluded links, the stored certificate of a raised round, the dates of locks), and it caught all.
