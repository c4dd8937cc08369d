# K253: the trace of archive files misses provable links

`traceFiles` starts only at the closing's heads, and passes from file to file by the sum of all heights. With two replaced keys of four, and 29 sequences of one sender:

| Case | Declared lost | Cause, from reading the code |
| --- | --- | --- |
| A later file with only another sender's links is missing. | 24 to 28, in 6 of 6 runs | One gap ends the trace of every sender. |
| The files end at height 25, and a peer's backup has 21 to 30. | 14 to 18, in 6 of 6 runs | Links that a peer proves start no trace. |
| Another store's files have forged links without a certificate in their spans. | 6 to 8, in 4 of 6 runs | `addLink` advances `tips` before any proof, and then skips the true links. |

Without replaced keys, the first two cases lose nothing. No fix has been tried.
A candidate: trace each sender separately, from every proven digest, and pass only traced links to `addLink`.
