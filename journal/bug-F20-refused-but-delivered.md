# F20: exit code 3 or 1 for a delivered bulletin

**Found by** an independent model-run check. A gateway forwards a request and answers 408, or 503 in JSON: exit code 3. Standard output is on a full disk: exit code 1, without the id.

**Causes.** The client took every status below 500, and every 503 with any `code`, for a refusal. The command returned the output's error as it was.

**Fix.** A refusal is now a listed status that any server gives before it acts, or 409, 410 or 503 with one of the node's own codes. All else is unknown.
A failure of the output ends with exit code 4 and the `--id` to repeat.

**Tests.** `TestPublishTellsRefusalFromUnknownOutcome` in `client`, and `TestPublishNamesItsIDWhenItsOutputFails` in `cmd/quorate`.

**Cost.** None.
