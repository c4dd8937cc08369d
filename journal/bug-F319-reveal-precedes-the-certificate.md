# F319: the harness reveals a certificate that does not exist yet

**Found by** a run of all tests on two shared cores. In `TestHiddenCertificatesAndMovingFaultsKeepThePromises`, the behavior `hide-confirmation` "never acted".

**Cause.** The scenario assumed that the faulty sender has its ready certificate after 8 s. That certificate needs the vote of the victim, which is then cut off and wiped or killed.
In the starved group, the sender signed its first ready entry after the partition had begun. It repeated it for 18 s without getting a certificate. The product was not at fault.

**Fix.** On one machine, the events that are due with a `reveal` wait until one Byzantine member logs that it has its ready certificate. The later events keep their distances.
The wait ends when the last event would leave the scenario's duration, and a behavior that never acts still fails the run.

**Test.** `TestRevealWaitsForTheHiddenCertificate` schedules the partition and the `reveal` at 0 s. Without the fix it fails with the same violation.

**Cost.** That test takes 24 s. A run whose certificate is in time has the same schedule as before.
