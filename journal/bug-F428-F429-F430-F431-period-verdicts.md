# F428 to F431: wrong verdicts on periods

**Found by** a model-run check. One case of F431 made `TestTokensOfAnArchiveSurviveItsAdoption` fail now and then.

| Label | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F428 | A period that was complete through a cutoff lacked a bulletin whose proof says `before`. | No verifier required the margin of two block lifetimes, and a node added it only to stored checkpoints. | With a cutoff, both verifiers require it. `prove_complete` waits for it. |
| F429 | A period's report, and a proof as CSV, had no warning of given-up bulletins. | The period dropped `OutsideHistory`, and only a comparison added the proof's warning. | Both reports have the warning. |
| F430 | After a restore, `verify` reported 1.8e15 omissions, and `verify.mjs` none. | The unconnected range started below the sequence floor. | It starts at `ComputeStartSequences`. |
| F431 | A new file without a token failed an old period. | Each file that was read counted as needed. | A file counts if it has a bound or advances an incomplete chain. |
| F431 | An export with checkpoints of an earlier release failed as a period. | The chain had to reach heights whose opening entries no such export has. | At a checkpoint without digests, the next batch continues the chain. A first fix did that only at the period's bounds, and a random load then failed between two consecutive exports. |
| F431 | One more overlapping export failed a period. | Its nearer checkpoint named an opening entry that no file connects. | The verifier then tries the own checkpoints of the exports that span it. |

| Option | Why not |
| --- | --- |
| Require the margin without a cutoff | Stored honest exports would fail, and their statement about deliveries is true. |
| Take a chain without further sequences as complete | A start of a discarded branch would hide the bulletins that reuse its sequences. |
| Try other checkpoints only after a failure | The rows of the failed attempt are printed already. |

**Cost.** An export with `prove_complete` whose `to_time` has just passed waits up to 4 s, or 20 s above 100 members. With `--cutoff`, an export that ends too early
is no longer complete. Overlapping exports are read at least once more. An archive, or a single export, is read as before.

**Tests.** The vectors in `periods`, `internal/report/period_test.go` and `TestProvenExportCoversACutoffAtItsEnd`. `TestPeriodFollowsChainsThroughFilesAndEpochs`
required an opening entry before an end without digests, which is the bug. Its end now has digests, and its expectations are unchanged.
