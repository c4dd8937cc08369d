# F180: false probe replies prolong slow-link mode

**Found by** a model-run tester, as a lead from reading. A package-level test confirmed it. It is open.

**How it shows.** A faulty peer delays its reply to a probe by 60 ms, and reports that as the gap. The node counts its links as slow for a second, with a small window. The first probe
goes to two peers and the first reply decides, so both must be faulty. Later ones go to one random peer, and three or four fast results in a row end the mode.
With 20 liars of 61, 200 episodes that began at the largest estimate lasted 3.2 s on average, and at most 15.5 s. Liars cannot keep the mode for good.

**Options, by analysis only.** A liar can also report a slow link as fast, so each rule that favors one answer helps the other lie. Requiring two slow results in a row during a recovery about triples the chance that liars end the mode
on slow links. Asking the last fast peer again hands it that decision, and misleads a node with one near peer. `f+1` reports would send 1 MB over the slow link.

**Test.** `TestFalseProbeRepliesDoNotProlongSlowLinks` in `internal/broadcast/election`, expected to fail.
