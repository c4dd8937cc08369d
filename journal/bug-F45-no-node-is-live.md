# F45: one sender keeps every node from being live

**Found by** an independent model-run check. A faulty sender has seven links a second certified and none confirmed. It shows each certificate to the relay first, so the relay's confirmation of the head fails.
Each new link delivers the one a window below it. Deliveries stay 5 s behind the certified heights for which the lag poll waits.

**Causes.** Any delivery restarted the finisher's timer. And a confirmation always named the head, which the sender can keep from the other voters.

**Fix.** The timer runs until the link that was the head at its start is delivered, and the attempt confirms that link. By then the others have fetched it, since the poll's replies claim it.
In groups below 16 the random part of the delay is shorter: the first of three timers expired after about twice the base delay, and a link can wait for two of them.

**Options.**

- Let the poll ignore unconfirmed links. A hidden confirmation certificate may have delivered one at an honest node, so a 404 could be false.
- Have the relay retry. It may be faulty too.
- Push the links with every attempt. The sender would decide when each member uploads a window to all.

**Tests.** `TestFinisherConfirmsAnOverdueLinkOfAStreamThatStaysAWindowBehind` in `catchup`, and `TestOverdueLinkIsConfirmedBeforeAHeadThatVotersMayLack` in `relay`.

**Cost.** Under this attack, a few more small blocks a second.

**On two phases** (K347), `TestMembersStayLiveIfASenderKeepsTheRelayOneLinkAhead` runs the attack in the simulator. Without the finisher, a member is not current for 7.9 s of 10, and for 4 s if each new lock restarts its timer.
The two original causes no longer suffice: no new link delivers an old one, and a finisher other than the relay has the voters' head. With both put back, the test passes.
