# F84: `--from now` at a starting node means the first bulletin

**Found by** a model-run tester. A subscriber that started together with an empty node printed the whole history, or with `fetch_history = false` saved a position that got 410 at every run.

**Cause.** `Subscribe` took its sequences from the status, whatever the node's health.

**Fix.** It waits for a status with `caught_up`, and saves nothing before. Waiting for `live` would also block during a loss of time or quorum, when the node's sequences are a usable start.

**Test.** `TestFromNowWaitsUntilTheNodeHasCaughtUp`.

**Cost.** "Now" is the end of the catch-up, so bulletins that the group delivers during it are not printed. The API's `from=now` keeps its documented meaning.
