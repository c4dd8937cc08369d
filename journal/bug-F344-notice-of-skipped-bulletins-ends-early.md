# F344: the page removes its notice of skipped bulletins too early

**Found by** a model-run tester of [F324's fix](bug-F324-full-feed-omits-skipped-bulletins.md). A node on slow links got a new disk while its page was open.
One sender's last link, with 109 old bulletins, arrived one status after the checkpoint. The notice disappeared, and the page said Live with none of the newest 30 bulletins.

**Cause.** The feed removed the notice after 100 bulletins that were newer than all listed rows. Those can still be older than the skipped ones of a sender without a row.

**Fix.** The notice stays until the page has loaded the whole list again without meeting a skipped bulletin, as it does at the end of the history fetch.

**Tests.** `TestNoticeOfSkippedBulletinsStaysAfterALateLink` in `web`. One case of `TestFullFeedReportsSkippedBulletins` required the wrong rule, and now requires that the notice stays.

**Cost.** The notice can stay above a complete list: with `fetch_history = false`, until the page is reloaded.

**The same rule elsewhere.** The notice of a bulletin that the group has lost still ends after 100 further ones. Whether a late link can end it too early was not tested.
