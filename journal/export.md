# The export format and its verifier

## Problem

An export must stream in both directions, share certificates, prove that its ranges have no gap, locate any
damage, and verify at 100,000 bulletins/s on 8 cores: 80 µs of CPU time a bulletin. Synthetic data shaped like the
reference load has 4.1 signatures a bulletin, 2.7 of them votes.

## Format

| Question | Options | Choice |
| --- | --- | --- |
| Sharing certificates | One table for the file, a sliding window, or a table for each segment | Segments of 1 MiB. One table grows with the file, and a window makes segments depend on each other. Only certificates at a boundary repeat. |
| Protecting the end | A checksum, or the exporter's signature | The signature. Any prefix of a chain is valid evidence, so with a checksum anyone could remove the newest bulletins and recompute it. |
| Ranges | Declared first, or summarized last | First. The writer knows when to stop, a progress bar knows the total, and a bulletin needs no flag for its encoding. A selection by time costs a lookup beforehand. |
| Bulletins of a batch outside the range | Merkle paths, or their leaves | Leaves: one code path, at 32 bytes each. Three bulletins out of a large batch took 94 KiB. |

A selection by time cannot be proven complete. Voters echo a sender's batches in any order within its window, so a faulty
sender's later sequence can have the earlier stamp. The report says so.

## Speed

The machine was a 32-core AMD EPYC with a load average of 30 to 300 from other work, so CPU time is the steadier figure.

The first version passed each segment's 3,700 or so signatures to curve25519-voi's batch verifier. It ran at 111,000 bulletins/s,
with 89% of the segment workers' time in signatures. That left no margin for smaller blocks.

The library has two terms for each signature, one for `R` and one for the key, although a segment has only 61 keys. The key's
term is the expensive one, since its factor has 253 bits and that of `R` has 128. A prototype that merges the terms of each key took, in µs a signature (median of 5, alternating):

| Signatures | Library | Merged |
| --- | --- | --- |
| 12 | 21.4 | 21.6 |
| 41 | 19.6 | 19.1 |
| 82 | 14.7 | 13.0 |
| 400 | 12.6 | 8.8 |
| 3,700 | 12.1 | 8.6 |

One certificate gains nothing, and no size loses, so `VerifySignatures` is the merged form for nodes and files alike. The tests compare it
with the library's single check on crafted signatures. Decompressing `R`, about 4.6 µs, is now half of the cost, and cannot be shared.

| `quorate verify`, 600,000 bulletins, 3 alternating runs | CPU seconds | Peak RSS, MiB |
| --- | --- | --- |
| Library verifier, 16 segments in memory | 36.8 to 40.6 | 189 to 202 |
| Merged terms, 12 segments in memory | 29.6 to 30.9 | 137 to 142 |

Memory does not follow the file's size: a tenth of that file took 131 MiB.

Not built: checking only each sender's last ready entry in a segment, whose hash chain covers the sender's other signatures. It would
skip a third of the signatures, but a verifier would then accept a file with an invalid signature in it.

## CSV

Rows are formatted on one goroutine, which limited `--csv` to about 75,000 rows/s.

- Replacing a regular expression with a scan of each field's start, together with the merged terms, cut CPU time from 63 s to 36 s.
- Returning all-ASCII text unchanged from `terminal.Escape` gained nothing (36.0 to 38.8 s before, 36.4 to 36.7 s after): the test bodies contain backslashes.
- Copying each run of plain ASCII at once saved about 5 s of CPU time (37.7 to 40.5 s before, 32.7 to 35.0 s after).

## Speed on eight cores

The figures are for 61 members, on 8 cores of a shared 32-core AMD EPYC machine.

| Export | Bulletins | Size | Bulletins/s | Peak RSS |
| --- | --- | --- | --- | --- |
| Synthetic: 15 bulletins a block, 1.4 a batch, 41 votes a certificate | 600,000 | 712 MB | 157,000 to 158,000 | 119 to 126 MiB |
| From a node of an overloaded cluster under the reference load | 87,618 | 96 MB | 108,000 to 120,000 | 122 to 136 MiB |

Each range is three runs of `taskset -c 24-31 quorate verify`, including its start. `go test ./evidence -run '^$' -bench Export -cpu 8` measures
the synthetic data.
