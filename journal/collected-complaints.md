# A change of relay that is linear in the group size

**Problem.** Every member sent its complaint and then its request to all. On 100 machines with 1,000 members, a change took 1.0 to 1.4 million messages, and the new relay was often replaced
before it had worked off the backlog. [The architecture](../docs/architecture.md#relays) has the resulting rule.

## Options

| Option | Result |
| --- | --- |
| **Signed complaints go to six collectors, whose certificate starts the term** | Chosen, for every group size. A certificate is transferable, so it replaces the repetition of `f+1` requests, and the rule by which a survivor gave up its term after a restart. |
| Requests to a random sample of the peers | The thresholds `f+1` and `q` have no margin with `f` faulty members, so a sample cannot tell them apart. |
| The successor collects | Nobody knows it before the draw, so that takes a further hop. A relay that omits few senders may get no complaint from any candidate. |
| Collectors for a whole term | If all six were faulty, a complaint would need further ones, and a standing complaint would reach every member in the end. Slots both rotate them and end old complaints. |
| Tickets travel with the complaints | A faulty collector would choose the winner, and the liars can hold two thirds of the first complaints. The few lowest tickets go to all instead. |

Details that mattered:

- **Exposed members' complaints count.** The first version omitted them, as before. A random schedule then never started a term, since `q` included an exposed member. A faulty collector would count them anyway.
- **A collector's tree is no longer new when it relays.** Its first block then lacked the spare routes, and a stall rose from 47 to 75 ms. They now depend on whether the tree has carried a block.
- **Certificates never expire, and no member stores its term.** After a restart of all members, one liar replayed 20 old ones and forced 20 changes. Rejecting old ones would split the survivors from
  the restarted members. So a member takes them, and from the second one that precedes its start it requests a first term above them. A replay then causes two changes for each earlier start in that hour.
- **The term cannot wait for all requests any more.** It waits 5 to 10 ms for tickets instead.

## Measured

Simulated, with one core and 1 Gbit/s for each member, 3,000 bulletins/s, and an interval of trusted time that is 150 ms wide. Single runs.

| The relay of 1,000 members crashes | Messages of the change | Lag of the median member |
| --- | --- | --- |
| Before | 1.9 million | Rose to 8 s within 12 s, with a second change |
| Senders name their locks, and large batches have reserved items | 1.85 million | 0.9 s at most, against 0.6 s before the crash |
| Also collected complaints. Here 333 members drop or delay copies, and half of those withhold votes. | 36,000, and the certificates' envelopes | 2.0 s at most |

The simulator charges every copy of a certificate for its signatures, so it overstates the first row: 300 senders attached the same one. On separate machines those attachments were 100 MB.

At 61 simulated members, over 16 seeds, the mean stall after a paused relay was 41.8 ms before and 41.9 after. With 20 faulty forwarders it was 49.5 and 47.0.

## The backlog after a change

A block has at most 1,023 items, and a large group's quiet senders fill them with confirmations and single bulletins. Large batches go last, so the busiest senders then got no item at all, and the lag grew although the blocks were half empty.
A block now reserves items for them, and two blocks overlap once a full one is queued by items, too.

**Tried, and not kept.** A new relay's first two blocks mostly miss their stamps. A first prediction from the predecessor's cycles avoided about half of those misses at 500 members, but the voters waited longer, and the lag did not fall.

**The limits.** One cycle of 1,000 members may now stall for 0.9 s, in place of 2 s. The excesses may still add up to 4 s. Healthy cycles on the shared machines varied from 140 to 700 ms, and a change still costs a new tree and those misses.
