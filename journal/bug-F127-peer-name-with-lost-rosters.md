# F127: a damaged roster.json and a later member's peer_address stop the start

**Found by** a model-run tester, after F69's fix. 84cf6bb has it too. The node exited with 2 before it could fetch the rosters again.

**Cause.** An unknown name was admitted only on a new or restored directory.

**Fix.** It is also admitted if the directory has the store of an epoch that the node does not know. That covers a deleted file too. **Cost.** None.

**Test.** `TestUnknownPeerNameIsAdmittedAfterTheLossOfTheAdoptedRosters` in `daemon`.
