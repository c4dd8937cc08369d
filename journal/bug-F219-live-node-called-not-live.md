# F219: `--allow-stale` calls a live node not live

**Found by** a model-run check of the documents. At a ready node that had started from a checkpoint with `fetch_history = false`, `quorate query --allow-stale` printed
"the node is not live, so the result may be partial". The result was correctly marked, but the cause was false. At the same time the status said that one more failure "stops the group",
although all five members voted.

**Cause.** Both texts date from when `may_be_partial` and a margin of 0 each had one cause. Skipped and lost bulletins now give both.

**Fix.** The notice names both causes, as do the Go client's comment and the OpenAPI description. The status says "can stop".

**Test.** `TestPartialNoticeNamesMissingBulletinsAsACause` in `cmd/quorate`. The status text has none.

**Cost.** None.
