# F59: a roster change on an unwritable disk ended the time service, and prevented a start

**Found by** two independent model-run checks, on unchanged processes.

**How it showed.** A node's disk was full or read-only while the group changed its roster. The node had no time from then on. With the new `roster_file`, it exited at its start.

**Cause.** The node entered an epoch only after it had stored the rosters and created the epoch's directory. Until then it stayed in an epoch that had no peers. At a start, the same directory was a condition of opening the store.

**Fix.** The store of a later epoch opens without its directory or lock if the disk is full or read-only. It is then empty, and refuses commits. The node enters the epoch at once, and so has peers and time. Storing
the rosters is now the first step of every store's recovery. So the old order holds: nothing is written for the new epoch, or for the closing of the old one, before the rosters are durable.

Epoch 1 still needs its directory, so that a wrong `data_dir` stops the start.

**Tests.** `TestNodeFollowsARosterChangeThatItCannotStore` in `internal/node`, and `TestStoreOfALaterEpochOpensOnAnUnwritableDisk` in `internal/store`. The scripts were adapted as for [F57](bug-F57-closed-store-stays-read-only.md).

**Cost.** None. A node that restarts before it could store the rosters learns them from its peers again.
