# F99: each roster change kept 3 to 7 MiB until a restart

**Found by** an independent model-run test, on unchanged processes.

**How it showed.** After 50 roster changes with 10,000 bulletins each, the publishing node had 355 to 373 MiB and the others about 260.

**Cause.** A closed store gets no further log checkpoint, so it kept its index entries in memory, its append and log buffers, and its encoders' tables. So did an older store after its fetch.

**Fix.** Within a second of its last link, such a store writes a checkpoint and frees them, and the Bloom filters of its runs, which have up to 2 MiB each. It stays writable for repairs. A recovery would have done the same in one call, but waits for all reads, and restarts a rebuild.

A heap profile over 20 further epochs of 4 members then had 170 KiB for each node and epoch. Three quarters were the verification tables of the keys, 32 KiB for each member of each roster, or
2 MiB an epoch at 61 members. Rosters now share the table of a key.

**Tests.** `TestStoreStaysIntactAfterItReleasesItsBuffers` and `TestStoreReleasesTheFiltersOfItsRuns` in `internal/store`, and `TestVerifiersShareTheTableOfAKey` in `internal/ed25519x8`. In two runs of the finder's script, before the tables were shared, the publishing node had 160 and 167 MiB, and the others 127 to 153. In one run afterwards, no node had more than 122.

**Cost.** One checkpoint for each closed epoch. A lookup of a new id reads a page of each run of a finished store, as it already did after a restart. That time was not measured.
