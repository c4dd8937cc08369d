# K141: bulk senders get unequal shares of overlapping blocks

**Found by** a review of the two-phase port. The relay's test allowed a lead of 2 batches, which held only because each sender had 4. With 7 the lead is 3, and it keeps growing.

**Cause.** A link waits for its parent's certificate. With two full blocks in flight, each new block can take only the senders of the one that has just been certified.
Of three senders, two then share every second block, and the third has the others to itself.

| Attempt, undone | Result |
| --- | --- |
| No second turn in a block in which a sender has missed its own | The lead is 1. But blocks are no longer full, and between sites, where they always overlap, one other bulk sender would limit each to one turn a round trip. That cost was reasoned, not measured. |
| The sender with the extra turn starts the next block | The lead stays 3, since its link is in flight then. |

**Test.** `TestBulkSendersGetEqualSharesOfOverlappingBlocks` in `relay`. It also requires that no sender has two blocks between two batches of another.
