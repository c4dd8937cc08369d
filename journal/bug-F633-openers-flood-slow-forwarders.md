# F633: faulty members stop the time of a group on slow uplinks

**Found by** a tester, in the set-up of [F632](bug-F632-relay-floods-its-forwarders.md). It is open.

**How it showed.** The 8 faulty members of 25 sent undecodable time messages of 100 kB through two honest members, and were otherwise silent.
Behind uplinks of 50 Mbit/s, no honest node had time while that lasted, and every publish got 503. A change of relay did not help.
The same bytes without routes caused no refusal, nor did the flood behind 120 Mbit/s.

**Cause.** A member forwards 1 MB/s for roots other than the relay, each byte to up to twice the fanout: 80 Mbit/s at 25 members, and 128 Mbit/s
at 61. Its own time messages wait behind those copies. The reference load needs about as much of a forwarder.

**Options,** none of which was built.

| Option | Problem |
| --- | --- |
| Count each copy at the same 1 MB/s | One bundle of 1,000 members exceeds the burst. At 61, `f` faulty roots leave an honest opener a fifth of what it needs. |
| Lower the rate after a loss of time | Slow links lose their time without a fault too, and then need the tree most. |
| Refuse undecodable messages | Bundles of the usual size reach the same rate. |
| Refuse a message above the size of a bundle, and a copy while the child's connection has unsent bytes | This bounds the wait at any link speed, and seems the right rule. It needs the kernel's queue length from `transport`, and a measurement of the repairs that it causes under load. |

**Test.** `TestCopiesForFaultyOpenersFitASlowUplink`, marked as expected to fail.
