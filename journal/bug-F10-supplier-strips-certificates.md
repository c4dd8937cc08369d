# F10: a faulty supplier strips certificates

**Found by** an independent model-run check. One member supplied valid chains with ready certificates in place of confirmations, or with none but the last.
Of 100 timely bulletins of an honest sender, 99 became `unproven_release` or 39 `late_release`, at every member once each had replaced its disk. Once all peers held
a run longer than a window, no node could catch up past it.

**Causes.** No digest covers the choice of a link's certificate, and a node stored the first valid copy for good. That held for the engine's catch-up, closed epochs, skipped history,
repairs and restored archive files. The ledger assembled a chain in the pool, which holds one window.

**Fix.**

- The ledger certifies a supplied chain of any length directly.
- A link is *suspect* if its release time is missing or not prompt, or if its certificate is more than a window away. The node asks its peers for earlier confirmations of
  suspect links (package `releasetime`): 1 peer, then 4, 16 and all. It stops when nothing is suspect, or 100 ms after the last wave if `n-f-1` have answered. Those include one of any `f+1` holders, and need no liar.
- Fetches outside the engine do that before they store anything. The engine delivers at once, and the manifest keeps the range of ordinals that await a review. The review writes
  a new record and row, as a repair does. A period is copied to `archive_dir` only after its review. An upgraded directory reviews all that it has not copied.

**Options and wrong guesses.**

| Option | Verdict |
| --- | --- |
| Refuse a copy without prompt releases | Honest history has such links: the first release's, and those of an outage. |
| Hold the delivery back until the peers have answered | It puts a liar's timeout on the path of catch-up, and repairs nothing that is stored. |
| Fetch whole copies from several peers | It multiplies the payloads by `n` for every honest late link. |
| Count an unfinished review against the fault margin | A faulty sender could keep every margin down with late releases. |
| A reply that is a bare list of certificates | My first format. One reply could cost 42,000 signature checks, and 20 liars could use up every search. Now each answer names its question, and the first forgery ends the reply. |

**Tests.** `TestCatchUpAcceptsARunOfAnyLengthWithoutCertificates`, `TestStrippedCertificatesAreFetchedFromAnotherPeer`, `TestReviewRestoresCertificatesBeforeTheirPeriodIsCopied`,
`TestReviewedLinkInheritsALaterDeliveredConfirmation`, and those of `internal/releasetime`.

**Cost.** Two peer messages, and 16 bytes in the manifest of format 5. No message is sent while all releases are prompt. An improved link is stored twice. After an upgrade a node reads its uncopied history once, in at most
half of the time, and each peer reads the first release's links once for each member. With [the sync mark](bug-K7-last-log-frame.md), `BenchmarkCommit` took 621 to 858 µs of processor time a block against 466 to 645, in seven
alternating runs on a 32-thread machine at a load average of 18. Its links are all suspect, which is the slower case.

## Archive files of the second release

The first fix left them alone, so they kept what a supplier had stripped. The manifest now also has the range of files that were written without a review: all of an upgraded directory,
and any that a node finds and adopts after a crash or a restore. The node reviews one file at a time, once nothing else awaits a review, and reads up to a window beyond its end, since a link can inherit
a later confirmation. If a certificate changes, it writes the same span again and moves the old file to `superseded/`. The local records of those links join the ordinary review.

Rewriting after each batch of 2 MiB would have left 32 superseded copies of a file. Writing with the ordinary size limit could have ended the new file early, and the rest of the span has no other copy.

**Tests.** `TestReviewRestoresCertificatesOfLinksThatWereMovedEarlier`, `TestUpgradeRestoresTheCertificatesOfArchiveFiles` and `TestUpgradeKeepsArchiveFilesThatNoPeerImproves`.

**Cost.** 16 more bytes in the manifest. An upgraded node reads its whole history once, and copies new periods only after the local part. A changed file takes twice its space.

## Runs that exceed a message

A reply ends with a certificate, so a run had to fit one message, of 8 MiB and 16,384 links. Every stored run arrived in one, but a repair or the start from a checkpoint can join two.

A peer now offers such a reply with its size, and the node downloads the encoding in fragments of 1 MiB, from one peer at a time. The result takes the path of an ordinary reply: to the engine, the repairer or the backfiller.
A download may be only as large as the offers of `f+1` peers.

| Option | Verdict |
| --- | --- |
| Fetch backward from the certificate, so that each part proves itself | A liar could strip the whole history, and have the node hold it in memory and store it as one run. The size needs an honest witness anyway, and then plain bytes do. |
| Refuse a repair that would join two runs | If no peer has the certificate, the link stays damaged for good. |
| A larger message | Any limit can be reached by joining again. |

The search for siblings found that a repair was reviewed only as the peer had sent it. Its copy could omit the certificate from which the stored links before it had their release time. The joined run is now reviewed if it is suspect.

**Tests.** `TestRunWithoutCertificatesThatExceedsAMessageIsFetched` covers all three paths between nodes. It replaces a test that measured the store's reply, which is as large as before.
See also `TestFaultyPeersCannotEnlargeADownload`, `TestLongSupplyMayExceedTheLinkCountOfAMessage` and `TestRunThatARepairHasJoinedIsReviewed`.

**Cost.** Three peer messages, none of which is sent unless a member stores such a run. The peer reads the run once for each fragment. A run that at most `f` members hold is not fetched, since nothing tells it from an attack.
