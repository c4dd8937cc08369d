# F812: a repeated batch whose ids are in a slow bucket gets 504 each time

**Found by** a tester, on real processes, in 4 of 4 attempts. It is open.

**How it showed.** A node had published 300 bulletins with ids, each in another segment, and retention had moved them to a bucket with 50 ms for each request.
`quorate publish --jsonl` with those lines exited with 4 after 10 s, and so did each repetition. Without the delay it took 1 s. Other publishes took at most 20 ms meanwhile, and nothing was delivered twice.

**Cause.** The check of ids reads one link for each known id, to compare the content and return the record. The request's timeout ends that, and a retry starts over.
`?timeout=` or a smaller batch should avoid it, but the command and the Go client set no timeout, and the command chooses its batches.

| Option, by reading | Why it was not taken |
| --- | --- |
| Keep the found records between attempts | A batch can have 16 MiB of them, and no limit covers memory that outlasts a request. |
| Let the command halve a batch after 504 | In an outage it would retry for a multiple of `--retry-timeout`. |
| Let the Go client raise `?timeout=` after each 504 | The likeliest direction. It changes the documented timeouts of that client, and helps the command only with a longer `--retry-timeout`. |

**Test.** `TestRetriesOfALookupOfKnownIDsInASlowArchiveEnd` is marked. It covers the lookup, so a fix in the clients needs another test.
