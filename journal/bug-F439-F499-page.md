# F439, F499: the web page said *Live* and was wrong, and had smaller faults

**Found** by a model-run check in Chromium, and seen again with four members and a follower.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With read topics, Newest had 21 of 25 large bulletins, no notice of a loss, nothing without a quorum, and late bulletins out of order. | It read one page of a search, and merged that as if it followed sequences. | The list equals the result of a search, whose pages and completeness it reads with the code of the Search view. |
| With read topics, any bulletin of the group made the page load 100 again. | The status does not say which sequences a token may read. | It searches only if a query after the end of the last search has a result. A bound by time would miss late bulletins. |
| The page never named the token's read topics. | It learned of them only from a refused lookup. | `/v1/status` has `read_topics`. |
| A follower's open page kept given-up bulletins. | It started again only after a lower sequence or a lost connection, and a follower has neither. | It also starts again when the gaps or the read topics change. |
| After a restore, 27 bulletins counted as 7.2e15, and sequences were cut off. | It summed sequences, and the column had a fixed width. | It subtracts each sender's gaps, and the column fits the longest sequence. |
| A follower said "No quorum" for a lost upstream. | It used a member's words. | It says "No live upstream". |
| A trailing space in one of two topics omitted that topic's results. | Spaces were removed only after an empty result. | Both forms are searched. |

The count and the loss warning now precede the results, Enter in Topics searches, and the sign-in text covers named tokens.

**Cost.** One more member of the status. With read topics, each search first opens a stream for one line, whose cursor marks the end.

**Tests.** `read_topics_test.go`, `TestOpenPageFollowsARestoreOfTheGroup`, `TestFollowerNamesItsUpstreamAsTheCause`,
`TestEnterSearchesBothFormsOfAPaddedTopic` and `TestCountAndLossPrecedeTheResults` in `internal/web`.
