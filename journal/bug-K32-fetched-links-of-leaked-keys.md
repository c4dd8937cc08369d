# K32: a node serves fetched links that leaked keys have confirmed

**Found by** reading, and confirmed by a test.

**Cause.** A node fetched a closed epoch oldest first, and delivered a link once it had a confirmation certificate. One faulty supplier with a quorum of that epoch's keys can forge both.
The closing's digest contradicted the chain only at its end. Skipped history, the heads of a start from the closing, repairs and restored archive files trusted certificates too.

**Rule.** Where retired keys and `f` members make a quorum, the one function that fetches for all of those returns a link only if `f+1` current members have it,
or predecessor digests lead to it from the closing, a declared loss or a stored link (`internal/chainproof`). It filters replies before the merge, so the order rule is unchanged.

| Option | Why not |
| --- | --- |
| Hold links until they reach the digest in a [pinned](pins.md) checkpoint | Those are a minute apart, or 180,000 bulletins at the peak, and a day apart once all disks are replaced. |
| Only `f+1` peers | After a change of hosts, only one honest member need have the links. |
| Fetch the links from the head downward | It needs a store that fills any interval of a chain, and the order is known only from the start. |
| Only the ready entries, from the head downward | Each restart reads the rest of the epoch before its first link, and no digest passes a lost file. |
| Keep every digest of that trace | 32 bytes for each link of the epoch. |

A trace starts only once all but `f` peers have replied without `f+1` equal digests. It keeps at most 2,048 digests for each sender: all within 256 heights of the fetch, every 256th within 65,536, and so on.

**Cost.** With `f+1` holders, one query to all peers for each reply. With one holder, a chain of 200,000 links took 495,706 reads, of which the test repeats some. No time was measured.

**Limits.** A link's digest covers its content and stamp, but not its confirmation, so leaked keys can still choose the release time of a genuine link, as in any unpinned evidence.
Links that an earlier release fetched are [proven later](bug-K305-stored-links-of-members.md).

**Tests.** `internal/chainproof`, and `TestClosedEpochServesNoLinkThatLeakedKeysConfirm` in `node`, both of whose cases serve the forged bulletin without the filter.
