# F17: 410 `expired`, and then an earlier attempt is delivered

**Found by** an independent model-run check. A batch waits behind another id, or in the pause of a roster change. A later request with one of its ids and a short deadline gets 410. Then the batch is delivered.

**Cause.** A waiting request reserved nothing, and the reservations belonged to one epoch.

**Fix.** The service, which outlives the epochs, keeps a queue of calls for each id. A call starts only when all earlier calls that share an id have ended. A call that drops an id marks it
as an outcome does (F16), which covers the earlier requests that are not decoded yet.

**Test.** `TestNoEarlierAttemptIsDeliveredAfterADrop` in `internal/node`.

**Cost.** A request now also waits for an earlier one that is itself waiting.
