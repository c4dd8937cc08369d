# F6: roster changes removed every holder of the history

**Found by** an independent model-run check, on unchanged processes.

**How it showed.** Four changes each replaced one firm as soon as all were ready. No member then had the old bulletins.

**Cause.** `apply` checked only that nodes run.

**Fix.** If a host leaves, `f+1` staying ones, by the current `f`, must report the whole history. A host also counts once it has asked in vain for a minute for
what it lacks, since it then has what the group still has. So no particular member is needed, and lost history blocks no change for good.

**Options.** Refusing only while a leaving host claims the history lets a liar block its removal, and passes if the last holder is stopped first. The
successor's `f` would forbid growing from 4 to 13. A host that was restarted with a new key does not count, since its directory may be an old copy.

**Tests.** `TestHostsLeaveOnlyIfAnHonestHolderStays` in `internal/node`, and `TestMembersWithoutHistoryCountAndKeepItsHoldersInTheRoster` in `acceptance`.

**Cost.** A change can have to wait for a fetch, or for members to set `fetch_history`. F144 has since made the loss of bulletins an operator's step.
