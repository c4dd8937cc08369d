# F38: the page states false things

**Found by** an independent model-run check. After a member's removal, Newest said "Live" without its bulletins and the count was too low. The own row said "Healthy" without a quorum.
A filter of only spaces listed everything, and a topic with two spaces was shown with one.

**Cause.** The feed and the summary ignored `former_sequences`. The own row had no state, since the status lists only peers. Trimming deleted an empty filter. CSS collapsed spaces.

**Fix.** `listLastSequences` serves the feed, the summary and the search. The own row's state follows from `health`, `storage` and `failed_members`. A filter of only spaces stays. Labels have `white-space: pre`.

**Tests.** `TestFeedAndSenderListFollowAChangeOfTheRoster`, which had expected a list without the former member's bulletins; `TestOwnRowShowsTheNodesState`; `TestSpacesOfLabelsAreShownAndSearched`.

**Cost.** One more request for each former member when the page loads.
