# F180: false probe replies prolong slow-link mode

**Found by** a model-run tester, as a lead from reading. A package-level test confirmed it. It is open.

**How it shows.** A faulty peer delays its reply to a probe by 60 ms, and reports that as the gap. The node counts its links as slow for a second, with a small window. The first probe
goes to two peers and the first reply decides, so both must be faulty. Later ones go to one random peer, and three or four fast results in a row end the mode.
With 20 liars of 61, 200 episodes that began at the largest estimate lasted 3.2 s on average, and at most 15.5 s. Liars cannot keep the mode for good.

**Options.** A liar can also report a slow link as fast, so each rule that favors one answer helps the other lie. Asking the last fast peer again hands it that decision, and misleads a node with one near peer. `f+1` reports would send 1 MB over the slow link.

**Attempts, undone.** After a fast result, the next one or three slow results were followed by a probe in 60 ms instead of 1 s. In a second variant they also left the estimate unchanged.
Each row has 200 episodes of each kind, with 20 liars of 61, in simulated time. On slow links the liars report fast ones, so a longer mode is better there.

| Rule | Mode on fast links: mean, maximum | Mode on slow links: mean | Probes a second on slow links |
| --- | --- | --- | --- |
| Present | 3.2 s, 15.5 s | 30.7 s | 1.4 |
| One early probe | 1.6 s, 7.7 s | 22.0 s | 2.0 |
| Three | 1.0 s, 3.1 s | 12.4 s | 3.6 |
| One, estimate unchanged | 1.3 s, 6.4 s | 10.4 s | 2.0 |
| Three, estimate unchanged | 0.8 s, 2.9 s | 4.5 s | 3.4 |

The rules with three meet the test's 4 s only by its seed: in 20,000 episodes their maxima were 13.7 s and 9.4 s. Each rule lets liars end the mode sooner where it is needed.
Until `f+1` peers have reported slow links, fast ones can give the same replies. So a certain bound of 4 s needs 21 probes of 48 KiB in that time, which is a quarter of a link of 1 MB/s.

**Narrowed.** The winner of each race was asked again, and a liar could win by replying before the padding arrived. Two liars then started the mode at every third probe.
Now the peer of the first fast result stays until a slow one, so an honest one stays for good. Asking it during the recovery too
shortened the episodes to 1.0 s on average, but would let one liar end the mode on slow links, so that was undone.

**A relay can cause the probes.** With `starve-victims` at 61 nodes, 15 of 20 victims counted their links as slow within 8 s, and a quarter of the load got 429. A liar answered before the padding arrived,
and so became the peer that every first probe asks. The nonce now follows the padding, so a prompt reply is a proof, which a liar on slow links cannot give. That removes the objection above:
such a reply ends a mode with fewer than four results, and its peer is asked again. A run of the same behavior then had 8 slow results in place of 185. A confirmed mode lasts 0.66 s on average, and 7.6 s in the worst of 2,000 episodes.

**Test.** `TestFalseProbeRepliesDoNotProlongSlowLinks` in `internal/broadcast/election`, expected to fail.
