# F661: a member never learns of a rollback if the rosters exceed 8 MiB

Found by a tester, who tried lead K363 on four real nodes. Their earlier epochs were generated: a group of 1,000 members that had shrunk.

**How it showed.** With a roster file of 9.6 MB, a restore undid a roster change that only a left-out member had. That member stayed at `no_quorum` for the 90 s of the run, and kept its rolled-back epoch.
With 1 MB it rejoined in 5 s. The stated limit is 15 MiB, and 8 MiB is about 220 epochs at 61 members, or 13 at 1,000.

**Cause.** A peer answers the request for a later recovery with all its rosters, and the transport reads at most one message of 8 MiB, within the timeout of a handshake.

**Fix.** That answer now only shows that a later recovery exists, even if it is incomplete. The node bisects its epochs for the last one that the peer continues, and fetches the later ones singly, as after a missed change.
All answers must come from one key. The fourth release serves the same requests, and still gets the whole answer.

| Option | Why not |
| --- | --- |
| A limit of 16 MiB | It doubles what each faulty peer can make a node buffer, and a slow link still meets the timeout. |
| Descend one epoch at a time | A faulty peer could cause one handshake for each epoch in each attempt. |

**Cost.** About `log2` of the number of epochs in further handshakes, and one for each epoch after the last common one, for each peer that has a later recovery.

**Test.** `TestRollbackIsFoundInRostersThatExceedOneMessage`.

## The rest of K363

`apply` stops at 15 MiB, but a recovery or an upgrade adds an epoch at any size. The remaining 1 MiB holds about 27 of those at 61 members, and one or two at 1,000.
A run whose recovery took the file past 16 MiB ended, and all four nodes restarted with their records, although none could read its own `roster.json`.
`roster fetch` then wrote a file that no command reads, in place of the operator's `roster_file`.

**Fix.** Each roster command now refuses to write a file above 16 MiB, and leaves the existing one. `TestFetchWritesNoRosterFileAboveTheReadLimit` failed before.
The limit itself remains: no command saves or reads the rosters of a later epoch.
