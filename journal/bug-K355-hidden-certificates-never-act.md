# K355: attacks with hidden certificates never acted on busy cores

**Found by** a run of `TestHiddenCertificatesAndMovingFaultsKeepThePromises` on two cores beside other load. Three cases failed `coverage`.

**Cause,** from the code: three runs on two cores did not repeat it. The harness waited at most 8 s for the hidden certificate, and not at all for its revelation.
`hide-confirmation` needs two more rounds of votes for that, and its witness was removed after 2 s whether or not they had ended.

**Fix.** The events wait for both steps, each for up to the scenario's timeout, and can follow the end of the load.

**Test.** The same one. A behavior that never acts still fails its run.
