# A finisher that meets only young locks

**Problem.** The model of progress assumed that a rejected proposer tries again at once, and had a slow retry as a fatal mutation. A finisher does retry slowly:
only the group's relay and the sender repeat a failed item, and its own timer doubles.

A faulty sender that is also the relay leaves one member with the first of two stamps, and alternates the others between both. They reject that member's attempts
while their lock of the same link is young, and then have no rival to push. So its lock is neither finished, replaced nor dated by a rival, and complete answers wait for it.
With the slow retry, the model has a stall without end. In the simulator, a member stopped being current after 3.3 to 5.3 s in 4 of 5 cases.

| Option | Result |
| --- | --- |
| The finisher retries at once | Not built. The backoff keeps all members from relaying at once in a stall. |
| The voter keeps the replaced chain, to push it | Not built. It doubles the memory of the locks. |
| The voter notes whom it has rejected for a young lock, and pushes the next rival to them | Chosen. The model's stall is at most 45 ticks with 3 hidden certificates, and all 5 cases pass (`TestFinisherThatMeetsOnlyYoungLocksStaysCurrent`). |

Either the lock ages until the next attempt, or the finisher gets a rival. A push that its rate forbids is dropped, and the model has no rates.

## The other rules that came after the model

| Rule | In the model |
| --- | --- |
| The first replacement causes no pause | Every stall is bounded. |
| An outranked rival dates a lock | Needed for progress (`IgnoreOutrankedRivals`). Safe, since no rival has a round at or above that of a delivery (`HasRivalDates`). |
| The pause spares a lock that is not young | Needed (`PauseOldLocks`). Descendants are only a flag, and the model still has one height. |
| A delivery restores the relay's restamps | Not modeled. It needs the delivery of every restamped height, which ends the stall. |
| The step timeout has no backoff | 4 message delays suffice. With 3 or 2, an honest sender's stall has no end. |

**Open.** The step timeout is at least two cycles, which are 4 delays to the fastest quorum. An honest block can need the slowest honest voter.
So a faulty relay might stall an honest sender if that voter is much farther away. That was not tried in the simulator.
