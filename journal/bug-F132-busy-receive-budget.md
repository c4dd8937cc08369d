# F132: faulty members could keep the shared receive buffer busy

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** Messages above a connection's allowance (1 MiB at 61 members) wait for a shared buffer in the order of arrival. Twenty peers that end each transfer just before it counts as slow
made every such message wait 3.0 s on average, in simulated time. That is longer than a block's lifetime, and the votes behind it on its connection wait too.

**Cause.** Only a single transfer's time was judged, and the time in the buffer cost nothing.

**Fix.** A peer whose transfers together exceed the threshold (0.5 s in a minute) is busy. The busy peers share two of the three slots, and only those that hold one queue for the buffer.

**Options.** Moving busy peers to the slow budget would put an honest supplier behind transfers of 60 s. Ordering the queue by past usage needs a semaphore of our own.

**Test.** `TestPeersThatKeepTheSharedBufferBusyDelayNoOtherPeer` in `transport`.

**Cost.** An honest peer that is busy, such as a supplier on a slow link, has two slots. Under this attack it waits about 5 s instead of 3, by calculation.

**What remains.** Faulty peers that stay idle for a minute can then fill the buffer for one or two transfers each.
