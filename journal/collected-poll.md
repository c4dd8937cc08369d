# Requests to all peers

**Problem.** With 301 nodes at 3,000 bulletins/s, a profile gave the lag poll 18% of all processor time, and packets another 35%, nearly all of them
its requests and time queries. Signatures took 3%.

## What asked every peer

Costs are calculated for 1,000 members, with about 2 bytes a height.

| Pattern | Cost before | Now |
| --- | --- | --- |
| Lag poll | 482 messages a second for each node, half of them 2 kB; 100 more requests while it lags | One nonce and one certificate in 3 s, and about 3 messages for each collection |
| Complete answer | 2,000 messages for each asker, and a freeze check | One collection in 625 ms for all askers |
| Freeze check | Up to 1,334 messages for each | A random sample of the peers |
| Rejoin | 2n² messages in a start, with n heights each, and n steps for each answer | The same messages, of about 60 bytes and constant work while the heights agree |
| Survey for a checkpoint | 2n² messages in a first start, each of which caused a tick of n steps | 64 peers, until one has an offer |
| First comparison | 42 kB to each peer, encoded for each, every second for 3 s | Once, from one buffer. Still n² bytes for each restarted node. |
| Later comparisons | 42 kB to one peer every 4 s | Unchanged |
| Survey for the delivery order | 2,000 messages, only at a node that holds links back | Unchanged |
| Checkpoint | One member a minute sends each peer 48 kB for each attempt, and 92 kB | Unchanged |
| Attestation | The same 48 kB for each attempt, at each node that serves a follower | Unchanged. Many such nodes would be the next limit. |

## Options

| Option | Result |
| --- | --- |
| **A collector has a quorum sign one vector of heights for the askers' nonces** | Chosen. It is the direct poll with a proxy, so the argument stays: `model/poll`. |
| A certificate for a time, without nonces | A signer's delivered heights pass any vector that was proposed earlier, so it needs a history of them. The asker's clock would date the result. |
| Signatures with exceptions, in one round | Under load each signer differs in hundreds of senders, and liars can give the certificate `f` vectors. |
| The checkpoint's collection | Its statement has 48 bytes a sender, needs live signers, and runs outside the engine, where the simulator checks nothing. |
| An item in the relay's blocks | No further signatures under load, but a relay that omits it needs a new kind of complaint, and an idle group needs blocks. |
| Collectors at every size | Up to 100 members the periodic packet also carries the ping and the heartbeat, so its heights cost no packet. A complete answer would take three steps in place of one. |
| No direct poll at all | Five faulty collectors in a row have a probability of 0.4%, which would interrupt `live` every 12 minutes. |
| A collected rejoin | It must carry voter states and seals, and wait for objections to keep the slack beyond the fault bound. By calculation that saves 1 to 2 s of a start. |
| The poll in place of a stream's freeze check | Built and removed. A poll takes about a second, so a machine that froze during it would write one live line after its thaw. |

Details that mattered:

- **The first proposal only starts the readings.** Under load a signer has locked more than the collector has delivered. It keeps the least reading for those nonces, so the second proposal passes.
- **Askers verify late.** A check of 667 signatures at every node costs one machine about 10 core-seconds, so a node verifies only a certificate that it needs and has reached.
- **The replies had a second job.** They spread a lock that one member held, whose own timer can take 62 delays. A holder now claims an overdue lock to `n/16` peers.
- **The tree and the shards each list the kinds that they carry.** The first version was rejected there, and the fallback hid that in the simulator. Real nodes showed it as invalid messages.

## Measured

Simulated, 101 members of which 33 ignore every poll: 6.3 messages a second for each member, in place of 122, and none stops being current.
A complete answer takes 80 to 160 ms at 101 members and 240 to 400 ms at 301, without faults. The direct poll took two ticks: about 60 and 190 ms.

301 nodes on 32 threads of an AMD EPYC, `large-steady.toml` at 1,000 bulletins/s for 6 s, three runs in turn. Only the collectors differ.

| | Messages a bulletin | p50 | p99 |
| --- | --- | --- | --- |
| Direct poll | 112, 113, and 339 in a run that refused 27% | 2.5, 2.8 and 7.1 s | 4.2 s, 4.5 s and infinite |
| Collectors | 31 to 32 | 1.2 to 1.4 s | 1.7 to 2.3 s |

The machine stays saturated, at 29 cores. 3,000 random schedules pass with collectors at 1 to 25 members, and they find a signer that omits its locks.
