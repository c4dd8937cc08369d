16c9dcb5a68c5e1038f3355a317ccc3009f41fe3

# The baseline

This commit, "Pace blocks by distance and back off under overload", is the one that later versions are measured against.
It runs the main job on 61 node processes: publishing through HTTP, durable delivery in per-sender order, time intervals,
and proofs, all checked by its own harness. It holds the reference load only some of the time.

```sh
go build -o bin/ ./cmd/quorate ./cmd/quorate-harness
bin/quorate-harness run scenarios/steady.toml --quorate bin/quorate
```

61 nodes, 3,000 bulletins/s for 60 s (179,118 bulletins), on an otherwise idle virtual machine with 32 cores of an AMD EPYC
(family 25, model 1). A refusal counts as an infinite latency.

| Run | Verdict | Not acknowledged | p50 | p99 | Worst sender's p99 | Interval width p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | FAIL: availability | 28,981 got 429, 6,107 got 504 | 107 ms | infinite | infinite | 8,980 ms |
| 2 | FAIL: availability | 1,141 got 429 | 83 ms | 2,252 ms | infinite | 286 ms |
| 3 | PASS | None | 95 ms | 233 ms | 259 ms | 80 ms |

No run broke another rule: records were identical everywhere, and every interval passed its check. In both failed runs the
refusals began about 2 s into the load. Its fault scenarios were not run for this entry.
[Its other figures](first-release-figures.md#reference-load) stand beside those of the first release.

Three later runs, alternating with `47ab5e1` on the same kind of machine, all passed, with a p99 of 372, 356 and 167 ms while the host withheld 12, 3 and 0%
of the processor time. The published table has those runs, so the gain over the baseline is smaller than the first three suggested.
