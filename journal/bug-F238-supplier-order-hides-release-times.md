# F238: a supplier's order of links makes timely bulletins `unproven_release`

**Found by** a model-run tester, as a remainder of [F10](bug-F10-supplier-strips-certificates.md). A faulty member supplied a closed epoch, or the history below a checkpoint, with 7.9 MiB of its own links
between the honest senders' links and their confirmations. In the exports of the node that had fetched them, 124 to 186 of 320 timely bulletins were `unproven_release`.

**Cause.** An export proves a release time only within a segment. Its writer relied on each *run*, a sender's links up to a certificate, being contiguous, which only the engine ensured.
A review or a repair that removes a stored link's certificate splits a run too, with no faulty supplier.

**Fix.**

1. The scan for an export follows a link without a certificate by its successor. That covers every order, also in existing stores.
2. An archive file must keep the order of the ordinals, but its last links are followed at once by the rest of their runs. So a file now ends before its open runs exceed a segment.
3. Closed epochs and skipped history store each supplied run contiguously, so that a supplier's interleaving does not make the files small.

**Options.**

| Option | Why not |
| --- | --- |
| Only rule 3 | It repairs no store, and the certificates above a checkpoint must come after all skipped links. |
| The export's writer holds back open runs | It takes a window of memory for each sender, and cannot reorder an archive file. |
| Verifiers look into later segments | It takes the same memory, and changes the result of existing files. |
| End a file at every split run | Inherited confirmations would give a file for each link. |

**Tests.** `TestExportOfSplitRunsHasAllReleaseTimes`, `TestArchiveFilesOfSplitRunsHaveAllReleaseTimes` and `TestOlderStoreKeepsEachFetchedRunContiguous` in `internal/store`,
and `TestClosedEpochKeepsEachSuppliedRunContiguous` in `internal/history`.

**Cost.** The plan of an archive file reads each run of several links twice. A file that ends early repeats up to 7 MiB of the next one's links.
The review splits files that are already written: [F241](bug-F241-split-runs-in-earlier-archive-files.md).
