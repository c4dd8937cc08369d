# A change of relay throttled a bursting sender for seconds

**Found by** repeated bursts of 10,000 bulletins at 61 nodes, on a virtual machine with 32 cores of an AMD EPYC. Most took 1 s. In 5 of 18 runs one took 2 to 5.7 s, and two of those runs had 429s. The other senders were hardly affected.

**Cause.** The simulator showed it in 2 of 35 bursts, most of them with a paused relay. Some voters lack the old relay's last large block, and with it the parent of the new relay's links. They reject a whole block of the sender's batches, and its first retry.
A relay charges every entry up to the last rejected one to its sender's budget of repetitions, at 8 µs a byte. Two retries use up the burst, so the rest of that block left at 122 KiB a second, although the voters had long fetched the parent.

**Correction.** A certificate of this relay for a fresh link of the sender ends the charge for the earlier rejection. The two simulated bursts, which had not ended after 3.2 s, take 1.3 and 1.5 s.

Real nodes ran in turn, with three bursts 3 s apart. The host withheld more processor time from the runs before the correction, which overstates the gain. A first pair lost 541 and 287 s, and had 429s in all runs.

| Version | Withheld, s | Slowest bulletin with a memory file system, ms | Changes of relay | With a disk, ms | Changes of relay |
| --- | --- | --- | --- | --- | --- |
| Before | 100, 100 | 10,713 and 10,845 got 429 | 6, 5 | 1,295, 1,089 | 0, 1 |
| After | 49, 1 | 1,326, 1,265 | 10, 11 | 1,303, 1,071 | 2, 2 |

A faulty sender must still pay for the first entry of each rejected run, and have it accepted. It can then get the others rejected again without a charge, but only within `sender_bytes_per_second`, at which it could fill blocks anyway.

**What remains.** The relay discards the entries that exceed the budget, so the sender resumes only with its next repetition, after 0.5 to 1 s. Keeping them queued, and charging them when they enter a block, would remove that wait. It was not built.
Bursts also still replace honest relays, about three times each with a memory file system. That was not traced.

**Test.** `TestCertificateOfTheFirstRejectedBatchExemptsItsDescendantsFromTheRepeatBudget`.
