# Checkpoints

## The problem

An export proved each bulletin in it, and that its ranges had no gap. Only the exporter's signature said where the ranges ended, so a member could leave out
the last halt of a day, or a whole sender, and the file stayed VALID. The docs told auditors to compare the exports of `f + 1` members, which is 21 firms.

## What a quorum signs

The sizes are calculated from the encodings.

| Option | At 61 and 1,000 members | Why not |
| --- | --- | --- |
| Each of `q` members signs its own certified heads and time, as first designed | 43 kB and 11 MB | Quadratic. The exporter must also wait until it holds every head that it counts, so a liar's head needs a timeout. |
| One proposed vector, signed if it covers the signer's certified heads | 3.7 and 60 kB | It bounds only the end. A faulty collector can inflate it, so as the start of a day it would hide bulletins. |
| **One proposed vector, signed if it covers the signer's certified heads at one time and the signer has delivered it by a second** | The same | Chosen. One object serves as a start and as an end. |

Members never state heads. The collector proposes what it has delivered, so a head without backing has no way into the protocol.

Under load a proposal is always behind the signers' heads. So a signer fixes its heads when it first sees the statement's start time, and the collector
proposes again with doubling timeouts. An idle group needs one round trip. Signatures for earlier proposals still count, for a group whose round trip exceeds the first timeout.

The design asked for heads read after `T + block_lifetime`. That wait, 2 s or 10 s, is needed only to turn "delivered by" into "has no release time up to". The verifier
subtracts it instead, and an export does not wait.

## Who collects

A past day needs checkpoints that were made then. If each member collected its own each minute, 1,000 members would send a million requests of 16 kB. A fixed rotation lets `f`
consecutive liars skip many minutes. Each member therefore draws a delay of up to `n / 4` block lifetimes from when it first needs a checkpoint, and the first to finish announces it. A delay counted from the
start of the minute would make all members start together when a bulletin ends an idle spell. `TestEachActivePeriodGetsOneCheckpointInLinearMessages` bounds the
messages at 20 a member and minute, at 61 members with 20 silent. I did not run 1,000 processes.

A minute in which nothing was delivered needs none: the previous checkpoint is a valid start, and any later one a valid end. A member that was away lacks the checkpoints of
that time, and its exports then reach further. A new or wiped member had none, so its proven export of one day began with the first bulletin.
An export now asks the peers if its own nearest checkpoint is over two periods away. Copying all logs in the background would be 14 GB for seven years, and would still leave the gaps of the peer that was asked.

## What an export holds

| Option | Why not |
| --- | --- |
| Always widen a time range to its checkpoints | A one-second export at the peak would grow from 3,000 bulletins to 180,000 or more, and one of the time before the upgrade to the whole history. |
| Add the links, without bulletins, between the range and the checkpoints | About as large, and more rules in two verifiers. |
| Use the checkpoints inside the range | It never proves the whole day. |
| **Widen by default if that adds at most 1%, and on request always** | Chosen. A day at a steady rate grows by about 0.14%. |

An omission does not make a file invalid. I first made it so, but an exporter can as well leave the checkpoints out, and `--sender` omits on purpose. The report lists
omissions, and `--require-complete` turns both cases into exit code 1. The auditor must still compare the proven period with the one requested.

## A stream on a damaged index

A random-fault run got 503 for `after=` while an index was being rebuilt. Rerunning its seed did not reproduce it. No answer was wrong, but the API promises that `after=` resumes at any
node, and an open stream already waited for the repair. The index only saves the scan from the first link, so a new stream now starts there, and a cursor is checked at its first read.
That showed a second fault by reading: a stream whose position a recovery had invalidated stayed open for good, without records. It now ends, and the reconnection gets 410.
