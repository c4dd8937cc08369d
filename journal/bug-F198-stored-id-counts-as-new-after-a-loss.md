# F198: after a declared loss, an id that an honest member stores is delivered twice

**Found by** a model-run tester, on unchanged processes. Four members with `fetch_history = false` replaced their disks one at a time, and the first one alone kept 20 later bulletins of a sender.
The sender repeated their ids. 7 got a second sequence, and all 20 while the holder was paused.

**Cause.** The loss is declared for the first skipped link only. From then on any quorum of replies decided, although up to `f` honest members may be the only ones with later links.

**Fix.** A reply also states how many of the query's last links the peer has. The declaration has such a statement from every peer, and the node keeps each one's latest.
A lookup now waits for each peer with links, unless `f+1` replies cover all of them, one of which is honest. A peer without any may be down, as before.

An id that fewer than `f+1` peers know is thus always refused. Its query would have run until its timeout, with the new ids that share it or wait behind it. A query now ends once
every reachable peer has replied and the rule above holds, and only the requests with such an id get 503.

**Options not taken.**
- Waiting for all peers after a loss lets any absent member block publishes with ids.
- Fetching the links after the lost one would answer 200 for their ids, and end the dependence on their holder once it is complete. The older store holds only chains from height 1, so that needs another
  store, or memory without a bound. It would not help against a member that claims links and never supplies them ([F138](bug-F138-invented-id-after-a-loss.md)).

**Tests.** `TestIDThatOneMemberStoresIsNotNewAfterALoss` in `acceptance`, and `TestIDIsNotNewWhileOnlySilentPeersMayStoreIt` and `TestUnconfirmedMatchAffectsOnlyItsID` in `idlookup`.

**Cost.** After a loss, publishes with an id get 503 while a member is down whose links fewer than `f+1` of the others have. Its return or its removal ends that. The reply has 8 more bytes.

**Replaced** by the fix of [F208](bug-F208-restored-id-counts-as-new-after-a-loss.md): the remembered statements could be stale.
