# F540: an outage of an archive stops an upgrade

Found by a model-run check of the fix of F454, on real processes. That fix caused it.

**How it showed.** Three members of four had staged. The archive of one was unmounted just before `upgrade apply`, which succeeded. That node stayed at `upgrade_required`,
and the group delivered nothing. The previous release continued with `archive_unavailable`.

**Cause.** The node repeats `node --check` after the group has adopted the protocol. That check fails without the archive, although the node would run.

**Fix.** A staged program gets `QUORATE_STAGED_CHECK` in its environment, and its check then omits the archive. An operator's `node --check` is unchanged.
The check also no longer walks the whole archive, or queries the bucket, every 5 s.

| Option | Why not |
| --- | --- |
| No check before the execution | A node with an unreadable key would exit, and serve no records. |
| Only exit code 2 prevents the execution | An archive that does not answer still delays it by a minute. |
| A new flag | A staged program that lacks it would fail. |

**Cost.** A member whose archive is unavailable counts as staged.

**Test.** `TestUpgradeContinuesDuringAnOutageOfAnArchive`.
