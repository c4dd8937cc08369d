# K305: a member served stored links that retired keys had forged

**Found by** a model-run check, as a recorded limit of the fix for K32.

**How it showed.** A standby of release 97a26c95 took three forged bulletins from a faulty upstream. It then started as a member of the current release, with one peer.
It served them as records, proofs, searches and exports. Only a contradiction by more than `f` peers would have stopped that.

**Cause.** A node proves each link that it fetches from such an epoch, but trusted whatever its disk already had. Its own head even counted as the start of a trace.

**Fix.** Once retired keys and `f` members make an epoch's quorum, a chain that ends below the closing, or in partly fetched history, is *unproven*. No read or export returns it.
Each second the node asks `chainproof` for the digests at those ends, by a trace or from `f+1` holders. An equal digest frees the chain, and another one is a `history_conflict`.
The file `unproven-chains` keeps the result, since every later link is proven before it is stored.

| Option | Why not |
| --- | --- |
| Refuse all reads until the epoch is complete, as a follower does | A member serves the current epoch while it fetches skipped history for hours. |
| Judge only heads that a peer contradicts | The forgery is served until then, and for good without a peer. |
| Prove the ends again at each start | If the peers that proved a link are gone, the only copy would be refused. |

**Cost.** Reads of such a chain get 503 `storage_unavailable` until a peer proves it or the rest is fetched: once after the upgrade.
They stay refused if no peer can prove the chain. No protocol changes, and earlier releases ignore the file.

**Limits.** Until its verdict, the node still counts as a holder of its links in the searches of peers. Withholding them would block members that have equal, partial chains and no other proof.
Fetched skipped links whose store cannot be opened at the first check are not checked later.

**Tests.** `TestStoredLinksOfRetiredKeysAreServedOnlyOnceProven` in `node`, and `TestShortChainIsRefusedUntilItsProofIsStored` in `history`.
