# F53: new hosts for a quorum of firms block the group

**Found by** an independent model-run check. `apply` accepted a successor that gave three of four firms a new key on a new host. The new hosts never learned of the closing.

**Cause.** The limit on removed members did not count replaced hosts, although those stop serving too. A waiting node asked only the successor's addresses.

**Fix.** `apply` refuses if more than `q-f-1` hosts leave, so an honest voter of the closing stays. The `f+1` staying holders of F6 are not enough: all honest ones may lack the last links.
A waiting node also asks the former hosts.

**Option not taken.** Letting retired hosts serve the closed epoch needs a second kind of connection, for a change that can be made in steps.

**Test.** `TestHostsLeaveOnlyIfAnHonestHolderStays` in `node`.

**What remains.** A faulty member can apply such a successor without the check, once a quorum of firms has signed it. The new hosts then need copies of the old hosts' `data_dir`.
`TestNewHostsContinueAfterAnUncheckedSuccessor` in `node` shows the outage, and is expected to fail. With one new host instead of three, the group continues.
The voters cannot repeat the check as a voting rule: who stays depends on each one's probes of the addresses, so they could disagree after some have sealed.

**Cost.** Moving all hosts of a group takes at least four changes.
