# F133: forged proofs of equivocation cost their sender almost nothing

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** A relay checked 20,000 forged proofs of one peer without pausing it. Each took two signature checks and a new cache of 128 KiB.

**Cause.** Every message about a named epoch was charged by its size alone. Other nodes pause a peer for its invalid bytes, but a relay does not.

**Fix.** The two checks are charged, and use no cache.

**Test.** `TestRelayChargesTheSignatureChecksOfForgedProofs` in `node`.

**Cost.** None.
