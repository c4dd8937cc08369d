# F57: the store of a closed epoch stayed read-only

**Found by** two independent model-run checks, on unchanged processes.

**How it showed.** A node started on a full or read-only disk, which was then repaired. Damage in a closed epoch was never repaired, so publishes with an id got 503
until a restart. The data directory also stayed without its lock.

**Cause.** Only the engine recovered the current store, and only the fetch of missing links a closed one. Nothing recovered a closed store that had all its links.

**Fix.** The node checks the files of every store once a second, and recovers a finished one that has failed. That check came with the fix of F8, which needs the same recovery.

**Test.** `TestFinishedStoreRecoversAfterAStartOnAnUnwritableDisk` in `internal/node`. It fails without that recovery. The finders' scripts apply their roster
so soon after the start that `apply` refused it, so their adapted copies wait 3 s first.

**Cost.** None beyond that check. A node that is no longer a member runs no repairs, and does not recover its stores.
