# F765: after a restore, a misspelled sender in a position was accepted

**Found by** a tester, on real processes, as a side effect of [F466](bug-F466-undone-member.md)'s fix.

**How it showed.** `subscribe --after aa:2`, meant for `a`, got 400 until the group was restored. From then on it printed the bulletins of `a` again, also with `--roster`.

**Cause.** No node knows the members whose addition a restore has undone, so every unknown name up to the sequence floor counted as one.

**Fix.** The rest of the position tells them apart. A reader of an undone member has passed all earlier epochs, so it names each sender that published there. A misspelled position omits one.
`RosterFile.CheckUnknownSenders` refuses that, for the stream and for a verified subscription. A filtered reader may not have had a progress line with those senders yet, so a name with a checksum is accepted: the reader has seen its record.

| Option | Why not |
| --- | --- |
| Accept an unknown name only with `cluster`, or only with a checksum | F466 would return for a consumer that stores only sequences, and `cluster` would pass an edited cursor file. |
| Check only `--after`, against the status | The API and the clients would still repeat bulletins. |
| Compare the spelling with the members' names | `node-4` is as close to `node-3` as a typing error. |

**What remains.** An unknown name beside all senders that published before the restore is the very request of an undone member's reader, and is accepted. Nothing repeats then, and the stream reports a loss under that name.
A filtered consumer that keeps neither `passed` nor checksums gets the 400, which tells it to remove the name.

**Tests.** `TestMisspelledSenderIsRefusedAfterARestore` and `TestSubscribeRefusesAMisspelledSenderAfterARestore` failed before.
