# F515: a verified subscription never starts if the roster needs over one maximal lag

**Open. Found** by a model-run tester. With 16 epochs and a link that needed 4 s for the roster file, `subscribe --roster` exited with 1 each time, although its own roster was current. A follower on an equal link became live.

**Cause.** `fetchRoster` (`client/verified_feed.go`) downloads all epochs in each attempt, under a timeout of one maximal lag that never doubles.

**Direction.** Double that timeout as for links, also within `Subscribe`, or download only the epochs that the subscriber lacks.

**Test.** `TestVerifiedSubscriptionStartsOnALinkThatIsSlowForTheRoster` is marked.
