# F401, F450: one member's offer makes a hole

Found by a model-run check, with a faulty member on real processes.

**How it showed.** A member held the confirmation of height `h+2`, while the honest nodes had `h+1` and `h+2` only as locks. It offered nodes that were not live only `h+2`. Each crossed a "hole" at `h+1`
and deleted that lock, so streams stopped for good (F401). With a late answer, it made a restarted node discard its engine every 3 s (F450).

**Cause.** The survey took "no peer has delivered it" for "no member has it", and the answers of different instants for one state. The end of the hole was one peer's word.

**Fix.** `repair.Loop.crossHoles` is the only path across a hole of the open epoch, and has two rules.

1. The engine gets the fetched link first. Its confirmation delivers the locks below it. Every signer of that confirmation had the locks before the fetch, so no signer ever crosses.
2. The node discards its engine only if more than `f` peers admit a loss: they offer only later links, or have told the open rejoin that they lack votes. The `q` signers of a link that is really gone
   are each restored or damaged, so a real hole has such witnesses. A member that kept running during a restore crosses once more than `f` others have.

A closed epoch has no race, since `f+1` honest members have prepared its links. They could only deny them before they had delivered their prepared links, so they now answer "unknown" until then.

| Option | Why not |
| --- | --- |
| Only a member that lacks votes crosses | One liar still restarts the engine of a single wiped node without end, and an intact member of a restored group never crosses. |
| Count locks as possession | The honest answers can precede the locks. In a restored group, a lock that nothing confirms would block the hole for good. |
| Put the voter state into the survey's answer | It changes the peer protocol. The rejoin has that state already. |

**Cost.** No message changes. After a restore, each further hole of a sender waits for the rejoin's query: 2 s, as before, or 10 s above 100 members.

**Tests.** `TestLinkAboveOwnLocksConfirmsThem`, `TestOfferOfOnePeerRestartsNoEngine`. The answer of a closed epoch has no test of its own.
