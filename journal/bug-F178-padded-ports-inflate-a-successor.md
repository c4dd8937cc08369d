# F178: padded ports inflate a successor

**Found by** a model-run tester, as a lead from reading. A package-level test confirmed the size, and the pause is calculated.

**Cause.** Addresses are not signed, and a port could have 4,000 leading zeros. Honest members pass on the successor that sealed them, and are charged 15 µs for each 32 bytes.
At 61 members the padding adds 115 ms to each report or proposal, against a burst of 83 ms.

**Fix.** `ParseSuccessor`, through which every applied or received successor passes, shortens a port to five digits.

**Options.** A stricter `ValidateAddress` would refuse stored rosters. Removing all leading zeros would make a port such as `07000` look like a move, which undoes a local `set-address`.

**Test.** `TestSuccessorLosesThePaddingOfItsPorts` in `evidence`.

**Cost.** None. Hosts can still have 253 bytes, which adds 7 ms at 61 members.
