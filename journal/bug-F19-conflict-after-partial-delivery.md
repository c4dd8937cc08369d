# F19: "refused" after an earlier attempt has delivered a part

**Found by** an independent model-run check. A node crashes in the middle of a batch, another publisher uses the id of its last line, and the retry gets 409. The client reported a refusal, with 1,488 lines delivered.

**Cause.** The client took a conflict to cover the earlier attempts. It does so only for the id that has it.

**Fix.** After an attempt with an unknown outcome, the conflict of a batch is an `OutcomeUnknownError` that wraps the 409.

**Tests.** `TestPublishTellsRefusalFromUnknownOutcome` expected the bug in its case "conflict after break", for a batch of two. That case now expects an unknown outcome.
The refusal is still required of a conflict without a break, and of a single bulletin (`TestConflictOfASingleBulletinSettlesItsEarlierAttempts`).

**Cost.** None.
