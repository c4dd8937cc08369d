# State of the broadcast protocol

The voting rules were fixed by the design and checked by `model/`. These choices decide how the code holds them.

## An entry's digest covers its signature

If the digest covered only the signed fields, a certificate would say nothing about the signature bytes that a
proof later shows, and catch-up would have to check both sender signatures of every link. With the signature inside,
a faulty sender can make two entries of one content, but those simply conflict. This later allowed more: a ready
entry names its echo certificate by digest, so one verified ready certificate vouches for a whole catch-up reply
(`catch-up.md`).

## A block lists its entries; it has no Merkle tree

A tree would shorten a proof from about 50 digests to 6, beside 41 votes of 83 bytes. Nodes need the whole list to
attach a certificate to entries, and exports share it. The flat list won for having one rule fewer to verify.

## Pending payloads stay in memory as well as on disk

The design keeps them on disk only. A state machine that cannot read the disk would then need a request and reply
for every ready entry. Instead the roster's window shrinks with the group: 2 MiB a sender up to 64 members, and one
maximal payload at 1,000. The cost is memory under a flood. It was measured rather than argued: see `byzantine.md`.
That overlooked ready locks that never end, which now go to disk beyond a limit (`ready-locks.md`).

## Releases of locks are not stored

A released lock that returns after a restart only makes a voter refuse more, and the opening entry's certificate
releases it again. The log therefore has no delete record and no reference counts for shared certificates. It is cut
by snapshots.

## Rejoin answers are summaries

A full answer has every lock with its payloads: under a flood, 20 windows of 2 MiB from each of 60 peers, within two
seconds. A summary has heads, tips and signed headers. It counts once the node has verified all of it, mostly from the
live blocks that it follows anyway.

Wrong guess: that a peer could bind a later reply to its answer by remembering the query's nonce. A delayed duplicate of
the query reaches the peer's next, wiped process. Answers now carry a process id (`simulator.md`).

## One mutex, not an event loop

A message is verified on its connection's goroutine and then enters the state machine under a mutex. On the virtual
machines used here, waking an idle receiver costs about 100 µs (`transport.md`), and a loop would add a wake-up to every
message. The loop was not built, so this is an estimate.

## The sender picks the stamp

Letting the relay pick would save two of eight network trips and one of two sender signatures. It was rejected on
paper and not built. A faulty relay could then split the ready locks of an *honest* sender between two stamps. A
later opening entry sees `q` reports, of which `f` may lie, so a stamp that was delivered somewhere can appear once
against `f` honest reports of the other. No rule can tell which to adopt with `n = 3f+1`.

A variant that looks sound: the sender proposes the interval's end in the batch, and voters echo only before that
time. The echo certificate is then unique and the ready phase needs no sender. Every interval becomes as wide as the
sender's guess, and a missed guess needs a new incarnation. It changes the stamp rule and all formats, and is untried.
