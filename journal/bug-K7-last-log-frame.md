# K7: the last log frame

**Found by** the project's own list of limits. Uncorrectable damage to the last frame was taken for a torn write and not reported, and a node that restarted on an
unwritable disk served a last frame whose sync might have failed.

**Cause.** Only a later frame showed that a frame was synced.

**Fix.** After each sync the store writes the next frame's index to `synced-000000`, without a sync of its own until the store closes. A missing frame below that mark is reported as damage.
If the last frame is above the mark and recovery cannot write, reads do not see its links, and a cursor beyond the visible ones gets `storage_unavailable` and stays valid.

**Options.** A second sync would double the wait of each commit. A mark in the manifest alone covers a clean stop, but not a killed process. Syncing the log again at the start proves nothing after a failed sync, since Linux then marks the pages clean.

**What no fix can reach.** A power loss can undo the mark of the last half minute, until the kernel has written it. If the same event also damages the last frame, the disk looks exactly as after a torn write. Any record
of a sync is itself a later write that can be lost. The node then fetches the deliveries and rejoins, as it does for reported damage.
More syncs do not help. Let a commit make any finite number of writes. In one run the power fails during the first, and leaves garbage in its sectors. In the other the commit ends, and the power loss then
leaves the same garbage there and undoes the others. The disks are equal, so a node reports damage after both or after neither, and the first is an ordinary crash. A synced mark would only raise the number of writes that the
fault must reach from one to two, at twice the wait of every commit. The recovery is the same with and without the report.
`TestLastLogFrameThatAPowerLossDamagesEqualsATornWrite` has both runs.

A later look considered evidence from outside the disk, and changed no code. A peer's certificate with this member's vote, for which the
node has no lock, shows that a synced frame is lost. But a frame with only deliveries, like a vote that no certificate has, leaves no such
trace. And a restore, or a lock that was released, looks the same, so the node would report damage to intact disks.

**Tests.** `TestDamagedLastLogFrameIsReported`, `TestUnsyncedLastLogFrameIsServedOnlyOnceItIsDurable`. My first version of the second let the log rotate at a random size, and failed now and then.

**Cost.** One buffered write of 16 bytes a commit, after the votes have left. [F10](bug-F10-supplier-strips-certificates.md) has the measurement of both changes together.

## Later

[The list in `ORIGIN`, and the votes that peers hold](lost-state.md), have since narrowed this to the last second. The header of a damaged frame now shows the sync of its predecessor too.
