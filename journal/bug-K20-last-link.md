# K20: an honest sender blocked at its 64th link

**Found by** the project's own review, as the remainder of defect 8 in [review.md](review.md). If only some voters hold the 64th uncertified link and the others have promised
a higher incarnation, no opening entry fits the window, and neither side may have a quorum.

**Result.** The doubling wait of [confirmation-model.md](confirmation-model.md) had already closed it, and the list was out of date. At most 32 links of a chain are batches, so the 64th
follows at least 31 undelivered opening links, and the sender signs it 500 ms × 2^30 after its previous one or its start: 17 years. The count is taken from the chain that the new entry
would extend, so neither a restart, a wipe nor a lock that few voters hold resets it. No code changed.

**Test.** `TestEachUndeliveredOpeningDoublesTheWaitAndADeliveryEndsIt` in `internal/broadcast/sender`.
