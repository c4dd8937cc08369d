# F132: faulty members could keep the shared receive buffer busy

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** Messages above a connection's allowance (1 MiB at 61 members) wait for a shared buffer in the order of arrival. Twenty peers that end each transfer just before it counts as slow
made every such message wait 3.0 s on average, in simulated time. That is longer than a block's lifetime, and the votes behind it on its connection wait too.

**Cause.** Only a single transfer's time was judged, and the time in the buffer cost nothing.

**Fix.** A peer whose transfers together exceed the threshold (0.5 s in a minute) is busy. The busy peers share two of the three slots, and only those that hold one queue for the buffer.

**Options.** Moving busy peers to the slow budget would put an honest supplier behind transfers of 60 s. Ordering the queue by past usage needs a semaphore of our own.

**Test.** `TestPeersThatKeepTheSharedBufferBusyDelayNoOtherPeer` in `transport`.

**Cost.** An honest peer that is busy, such as a supplier on a slow link, has two slots. Under this attack it waits about 5 s instead of 3, by calculation.

**What remained.** Faulty peers that stay idle for a minute could then fill the buffer for one or two transfers each.
`TestFirstTransfersOfFaultyPeersDelayNoBlockBeyondItsLifetime` in `transport` showed it: at 61 members an honest peer's large message waited 12 s, in simulated time.

**Attempt, undone.** Ending a first transfer once it counts as slow, after 0.5 s instead of 2 s, leaves 3 s. That is still over a block's lifetime, and it would cut off honest peers on slow links.

**Second attempt, undone.** A transfer was ended after 280 ms if another waited for the buffer, and its peer then counted as slow. That passes the marked test. With 14 stalled transfers ahead and 20 faulty peers that retry,
an honest message of 2 MiB that takes 20 ms arrived after 1.1 s instead of 8.0 s. One that takes 340 ms, as at 50 Mbit/s, arrived after 12 minutes instead of 8.3 s, since it then queued behind them for the slow budget.
Without the change, that wait needs a slower link: a message that takes 2.5 s also arrived after 12 minutes. A slot reserved for the relay would not help, because blocks arrive through any forwarder.

**Why no order of the queue helps.** Before its transfer, an idle faulty peer looks like an honest one, and it can send all but the last byte. So a node either holds `f` such messages, which is 160 MiB at 61 members and 5 GiB at 1,000,
or lets the honest one wait for `f/3` timeouts. Writing the excess to disk would end the wait, and would let the faulty members fill that much of the disk that votes need.

**Second fix.** The excess goes to disk after all. A message that has waited 50 ms for the buffer (times `n/50` in a large group) arrives in an unnamed scratch file, and takes memory only once it is complete,
from a budget that no stalled transfer can hold. A file is refused unless 1 GiB stays free beyond all such files, which answers the objection above. The queue and its timeouts remain for that case.

**Test.** The marked test timed `reserveBytes` alone, which no longer decides. Its replacement of the same name uses real connections: 20 peers send all but the last byte of 8 MiB, no timeout ever ends them,
and two honest messages arrive, one of them from a peer that counts as slow. Without the files it hangs.

**Cost.** Under that attack a large message waits 50 ms and is copied through the page cache. The liars hold up to 160 MiB of disk at 61 members, 800 MiB at 301 and 5 GiB at 1,000, or twice that with a second process each.
With less than 1 GiB free, the wait of 12 s is back.

`TestFirstTransfersOfFaultyPeersDelayNoBlockWithoutScratchFiles` is the former marked test, and is expected to fail for that case.
