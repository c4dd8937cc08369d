# F408, K301, K255: intact links of a backup do not count as a copy

**Found by** model-run checks.

## F408: old damage loses the later links

One damaged sector in the newest backup lost all 400 later bulletins, although the other backups had that sector's.

**The archive.** Thousands of links refer to one record with the digest of their opening entry. A read now derives a damaged one: from the head, from the opening link, or from a link at either end of those with that reference.
A binary search finds the ends. A digest in each link record would cost 32 bytes a link and a new format, and help no existing backup.

**The log.** A replay dropped each delivery after a damaged frame. That of a restored backup now continues above holes, which peers repair or the recovery declares.
Other directories keep the old rule: their peers have the links, and a hole would stop reads and disorder the store.

**Cost.** None for an intact read. A damaged digest record is not repaired while it can be derived.

**Tests.** `TestDamagedOpeningDigestMakesNoLaterLinkUnreadable`, `TestBackupKeepsTheLinksAfterADamagedLogFrame`.

## K301: a head file is no copy

Three halts that the only backup served from `head-N` became 410. The list of missing links now ends below a head file's link, and the fetch takes that file above a declared loss.
The objection in [K60](bug-K60-stored-order-is-kept.md) dates from before chains could cross holes. Preferring the file to every failed fetch was tried, and changed what `TestLinkThatNoPeerSuppliesDelaysNoOtherSender` covers.

**Cost.** One read of a head file for each incomplete sender, in each status of a recovery. **Test.** `TestHeadFileIsACopyOfItsLink`.

## K255: open

A file of an earlier release can end inside a run. It proves its last links with trailing ones that have no payload. Keeping them takes this, as a [prototype](bug-K255-run-that-ends-in-a-lost-file.md) has confirmed:

- Each member must store the links without payloads, since every proof, export and archive file of the kept bulletins needs them. A lost row has no record.
- The engine's catch-up, closed epochs, older stores and repairs must accept such links from a peer. All refuse them, so that needs a staged change of the protocol.

Two shortcuts fail. The roster's `Loss.After` would name the last kept link, but no verifier accepts a link without a certificate above it, and no peer could fetch it.
Waiting leaves the operator no step but the same loss. `TestRestoredGroupKeepsTheLinksThatAFileProvesBeforeALostOne` stays marked.
