# F633: faulty members stop the time of a group on slow uplinks

**Found by** a tester, in the set-up of [F632](bug-F632-relay-floods-its-forwarders.md).

**How it showed.** The 8 faulty members of 25 sent undecodable time messages of 100 kB through two honest members, and were otherwise silent.
Behind uplinks of 50 Mbit/s, no honest node had time while that lasted, and every publish got 503. A change of relay did not help.
The same bytes without routes caused no refusal, nor did the flood behind 120 Mbit/s.

**Cause.** A member forwards 1 MB/s for roots other than the relay, each byte to up to twice the fanout: 80 Mbit/s at 25 members, and 128 Mbit/s
at 61. Its own time messages wait behind those copies. The reference load needs about as much of a forwarder.

**Fix.** `Controller.admitCopies` charges every copy of an envelope or a shard, while the member lacks time and for an hour afterwards.
The unit is one time round for twice the fanout. Each root has a burst of one, and all share two a second, or one in 2 s above 100 members.
A root always regains its own burst, so faulty roots cannot keep every honest opener from the tree.

On 25 real nodes, all 735 publishes of 15 s were refused before. After the fix none of 1,053 was, from the first request 8 s into the flood.

| Option | Why not |
| --- | --- |
| Count each copy at 1 MB/s, always | One bundle of 1,000 members exceeds the burst, and fresh rounds on demand need up to 3 MB/s at 61. |
| One bucket for all roots | It bounds the backlog, but faulty roots would empty it. By reading, the repairs of a large group's opener reach no quorum then, on any links. |
| Refuse undecodable messages | Bundles of the usual size reach the same rate. The tests use those. |
| Refuse a copy while the child's connection has unsent bytes | The uplink would stay full. Not built. |
| A further budget for the opener of the newest round | Built in the simulator. At 8 and 25 Mbit/s the lapses recurred, also with a quarter of the shared rate. |

**Cost.** For an hour after a lapse, a forwarder omits a block of the next or the previous relay whose copies exceed the burst, and the root repairs that.

**Limits.** The first flood of an hour still causes one lapse, which lasts until the queued copies have drained. That took 3 to 9 s in the simulator at
25 and 61 members and 50 Mbit/s. At 130 members it took over 40 s there, since its queues have no bound. A node queues at most 32 MiB.

Replies to a faulty peer's requests are charged as processor time, which allows 25 MB/s. They use that peer's connection, and were not tried.

## F731: the bursts of all faulty roots together (open)

At 61 members, the bursts of 20 roots are 5.5 MB. In the simulator, a flood at all forwarders caused no lapse in 50 s at 50 Mbit/s. At 25, 16 and
8 Mbit/s the members lacked time for half of the run or more. At 130 members it caused none in 70 s at 50 Mbit/s, with one request of each root in 2 s.
The sum grows with `n` to the power 2.5, so larger groups probably need faster links.

**Tests.** `TestFloodOfFaultyOpenersInterruptsTimeOnce`, `TestCopiesForFaultyOpenersFitASlowUplink`, and
`TestFloodAtAllForwardersCausesNoFurtherLapse`, whose case of 10 Mbit/s is marked.

## Leads of a later check

A model-run tester found no fault on real groups of up to 25 members, also mixed with the fourth release. These are unproven:

- With 61 simulated members on overloaded links of 25 Mbit/s, one outage, and then 20 members cut off, 1 of 17 seeds delivered almost nothing for 40 s. It did not without the limits, which refused only 27 of 16,000 forwardings.
- In one seed at 151 members, fresh rounds took 190 to 384 ms after an outage, and 162 ms before it.
- No test notices if certificates leave the relay's block budget.
