# F166: a faulty member makes each new relay send a malformed block

**Found by** a model-run tester with two faulty members of seven. **Fixed.**

**How it showed.** After a change of relay, delivery stopped for 3 to 5 s, honest senders got 429, and the logs accused honest members of invalid blocks.

**Cause.** A new relay repeats the confirmations in its predecessor's last blocks. The zero digest matched the head of every sender without links, so two such confirmations gave a block with one entry twice.
The blocks of the successor counted too, and any member becomes the successor by sending its ticket first.

**Fix.** A chain without links has no confirmation to repeat, as the voters' rule already said. Only the blocks of the current relay are remembered, so no other member can replace them.

**Test.** `TestNewRelayRepeatsNoConfirmationOfAnEmptyChain` covers the first rule. `TestSuccessorsBlocksDoNotDisplaceTheStepsThatANewRelayRepeats` in `sim` covers the second, and fails without it. The tester's script failed before the fix, and passes after it.

**Cost.** The steps of a block that arrives after its relay's term has ended are not repeated.
