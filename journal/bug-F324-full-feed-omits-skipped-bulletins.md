# F324: after a start from a checkpoint, the page omits the newest bulletins

**Found by** a model-run tester. One member published 210,000 bulletins, and another then 30. A third got a new disk while its page was open.
After the history fetch the page said Live, had no notice, and listed 2 of the 30 among 98 older ones. The API's answers were correct.

**Cause.** The feed took a list of 100 rows for complete, as if skipped bulletins were older than all stored ones. But a node starts with each sender's last links, however old.

**Fix.** A skipped bulletin makes every row uncertain, as a lost one does. The notice stays until 100 newer bulletins have arrived, or until the fetch ends and the page loads the list again.
The notice is now above the list, where a full list does not hide it. [F344](bug-F344-notice-of-skipped-bulletins-ends-early.md) removed the rule of 100 newer bulletins.

**Test.** `TestFullFeedReportsSkippedBulletins` in `web` gets no notice without the fix. The tester's script now lists 30 of 30, and shows the notice with `fetch_history = false`.

**Cost.** A page that has met a skipped bulletin loads its list once more at the end of the fetch.
