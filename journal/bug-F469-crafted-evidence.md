# F469: a crafted file took gigabytes

**Found by** a model-run check. A 3 MB list of empty JSON objects took 2 GB, and 19 kB of compressed segments 6 GB. Neither needs a key.

**Cause.** Decoders allocated before any check. Reading the others found the last three rows.

| Decoder | Fix |
| --- | --- |
| JSON evidence | The Go values of list elements may take no more than the document's size. Unknown members are refused at once. The comparison with the canonical encoding builds no tree. `verify.mjs` counts the values before it parses. |
| Segments | Signatures come before records. At most 32 MiB of decompressed segments are pending, and headers stay packed until a record is visited. |
| The rosters in evidence | Decoding stops at a foreign first epoch. Anyone can sign its successors, and each signing key takes a table of up to 32 KiB. |
| An upstream's roster | `ParseGroupFile` does the same, and verifies each epoch before the next. |
| A proof or roster at the Go client | The response ends at 64 MiB. |

A limit on the count of elements, as for rosters, was not enough: white space raises it, and each `{}` was encoded again in full.

**Cost.** None was measured. An invalid signature is now reported before an altered bulletin of the same segment.

**Tests.** `evidence/roster_memory_test.go` and `TestEndlessProofIsRefused`.
