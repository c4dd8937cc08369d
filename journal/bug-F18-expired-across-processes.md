# F18: 410 `expired` that a later process contradicts

**Found by** an independent model-run check, in two forms.

1. A request is dropped seconds before its deadline, because the lead time is long. A restart or a roster change forgets the lead time, and admits a delayed copy.
2. A frozen node resumes after its standby has delivered an id, and answers a repetition with a passed deadline by 410.

**Fix.**

1. The answer for a dropped id leaves only once its deadline has passed, by trusted time or else by the counter less its drift. No process can commit to it then.
   Carrying the bound into the next epoch, or storing it, would not have covered a wiped disk or a standby.
2. A node that is not live when it admits the request, or knows of a second process or of a foreign opening entry, first waits until its store is complete and its incarnation is open, and looks the dropped ids up again.
   If that does not happen within the request's timeout, the answer is 504.

**Wrong guess.** The first version took every node that is not live for possibly superseded. A node opens its stream before its first lag poll ends, so one that lost its quorum right after its start gave
no 410 at the deadline, and an existing test failed. The opening now counts as contact for one maximal lag.

Confirming every drop with a quorum is simpler, but the API promises the 410 even if the quorum is lost after the admission.

**Tests.** `TestNoEarlierAttemptIsDeliveredAfterADrop` and `TestNodeThatWasCutOffDoesNotDropWhatItsStandbyDelivered` in `internal/node`.

**Cost.** A 410 or 207 for an id comes at the deadline, where it came up to one lead time before it.
