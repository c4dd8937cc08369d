# F61: the page freezes, or stays empty

**Found by** an independent model-run check. Opening 256 KiB of Arabic or of zero bytes froze the tab for 8 to 35 s. After a start from a checkpoint, Newest stayed empty and searches failed.
On a slow link, a few large bulletins kept Newest from loading.

**Cause.** The body was one paragraph. One refused record failed the whole update, and the retry began from nothing. The timeout covered the whole transfer. A search sent `allow_stale` only after a refusal with two codes, and not with the next page's token.

**Fix.** The body is a series of inline blocks of at most 2,048 code points with `content-visibility: auto`. Eight hostile bodies of 256 KiB each open and close in 0.13 to 0.27 s in headless Chromium.
A skipped record ends its sender's range, with a notice, and the list reloads once the node has fetched all. A retry reuses what was loaded. Timeouts bound silence only. `allow_stale` stays set for a search that needed it.

**Options.** Truncating the body would hide content. Blocks would add line feeds to copied text.

**Tests.** `TestLargeBodyIsLaidOutInShortSegments`, `TestCopyOfALargeBodyHasNoAddedLineFeed`, `TestPageWorksAtANodeThatStartedFromACheckpoint`, `TestFeedLoadsOnASlowLinkAndKeepsItsProgress`.

**Cost.** A paragraph above 2,048 code points is shown with a line break at each segment's end.
