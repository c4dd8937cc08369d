# F721: the status advised `restore_without` for an honest member that had restarted

**Found by** a tester, on seven real processes without a liar, in 2 of 2 runs.

**How it showed.** A node waited for a link that only an absent member could have. Another member was down for 8 s. A minute later the status still named both, and showed `restore_without` with both names.
In a restore of the group, that line gives up the bulletins that only the honest member has. By reading, each member that starts late is named too.

**Cause.** The blockers of a link accumulated for the whole wait, so that faulty peers cannot hide by taking turns. One missed survey counted forever. The log line that the status replaced was reset after 20 surveys.

**Fix.** A peer counts only if it has failed to deny the link within 10 s before the last survey.

**Cost.** Faulty peers whose turns are longer than that are named one after another.

**Test.** `TestPeerThatHasDeniedTheLinkForMinBlockingTimeIsNoBlocker`.
