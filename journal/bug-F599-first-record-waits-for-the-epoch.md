# F599: a reader's first record waited for a read of the whole epoch

**Found by** a model-run check: [180 s for 307 MiB in a bucket](bug-F597-F601-costs-of-traces-and-retired-keys.md).

**Cause.** Since the fix of F3, a link counted only once its digests were traced down from the head.

**Fix.** A quorum *endorses* each sender's last link of a frame, for the reader's nonce. It names a link by height and stamp, which each member has in its index, so no signer reads its archive.
The stamp starts at the round of the link's first echo certificate. No two conflicting links have one of the same round (the model's `EchoUniqueness`), and the rounds after a rollback are later.
So the pair identifies a link that an honest member has confirmed. `TestStampIdentifiesACertifiedLinkAfterAnyRollback` [checks that in the model](bug-F720-endorsed-rival-link.md#the-argument-in-the-model). The members of a discarded branch and `f` liars are no quorum.

The trace still runs beside the request, and the first proof counts. So a group with members of 97a26c95, which ignore the two new messages, works as before.

| Option | Why not |
| --- | --- |
| Trust certificates unless the epoch is forgeable | F3 would return. |
| Keep all ready entries in `data_dir` | About 170 bytes for each link for good, one download of each archive, and still a linear wait. |
| Follow each sender's opening entries, and bound a rollback by the others' restarts | A quiet member's last link is long before its restart, so most links would still need the trace. |
| Endorse digests | Each member would read each frame from its bucket. |
| Endorse digests at growing distances, and trace between them | Each sender's window ends at another frame, so the upstream reads each segment once for each sender. |
| Trace only after a failed endorsement | A reader beside its upstream would take one round trip of the group for each MiB. |
| Always start the trace after 20 ms | With distant members, each frame wasted a read of the bucket: 62 s against 39 s below. |

**Measured** with a verified subscription, in single runs on a 32-core host with a load of 40 to 110. The bucket has 20 ms of latency and 100 Mbit/s. A proxy hid the endpoint for "trace", and delayed it by 100 ms for "distant".

| History | Proof | First record | All records | Read from the bucket |
| --- | --- | --- | --- | --- |
| 4 members, 117 MiB in a bucket | trace | 30.8 s | 58.8 s | 436 MiB |
| | endorsement | 0.30 s | 29.9 s | 201 MiB |
| | distant | 0.43 s | 38.8 s | 201 MiB |
| 16 members, 6,400 local bulletins of 4 KB | trace | 0.32 to 0.45 s | 0.70 to 0.82 s | |
| | endorsement | 0.04 to 0.05 s | 0.63 to 0.66 s | |
| | distant | 0.15 s | 0.93 to 0.97 s | |

**Cost.** Two peer messages and `/v1/evidence/endorsement`. Each frame of a catch-up can cost every member one signature, at most once in `n` milliseconds for each collector.

**Open: F690.** In an epoch whose retired keys and faulty members can be the intersection of two quorums, [a rival link can have the same stamp](bug-F720-endorsed-rival-link.md). There, and in a three-phase epoch, the first record still waits for the trace.
`TestFirstLinksOfAForgeableEpochNeedNoReadOfAllOfIt` is the former test of F599 for such an epoch, and is expected to fail. The direction is to endorse digests there.

**Tests.** `TestReadersCatchUpByEndorsementsWithoutATrace`, `TestEndorsementOfAnotherLinkProvesNoDiscardedBranch`, `TestOnlyConfirmedLinksAreListedForAnEndorsement`.
The tests of F597 and F600 hide the endpoint, so that they still reach the trace.
