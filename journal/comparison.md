# A fair comparison with CometBFT and all-to-all broadcast

The question is how quorate's latency compares with a deployed BFT system and with the textbook protocol. A comparison
is worth nothing if the other side is measured differently or left untuned. bench/README.md has the method.

## Decisions

- **One driver for both other systems.** It uses the harness's schedule, sender distribution, clock and percentiles.
  quorate runs through the harness itself, so its figure is the one that the fault scenarios print.
- **CometBFT's RPC is bypassed.** A small HTTP handler calls the mempool, and the application reports deliveries. JSON-RPC
  and WebSocket events would add costs that are not consensus.
- **22 peers at 61 nodes.** With fewer than f+1, the liars can be all of a validator's peers. The graph is circulant,
  and a test checks by maximum flow that no f nodes disconnect it, for 4 to 64 nodes.
- **All-to-all votes carry digests,** and one message and one sync carry every batch and vote of a flush. Echoing payloads,
  as the original protocol does, would multiply its bytes by n.
- **Priority.** The driver raises its own priority. A harness started from one of its threads would pass that to quorate's
  nodes, so the harness is started as nodes are, at the default priority.

## Tuning

All runs: 3,000 bulletins/s for 4 or 5 s, one run each, on a 32-core AMD EPYC virtual machine whose load average from other
work was 100 to 140. Differences under a factor of two may be noise, and none of these is a result. Messages, kB and cores are
more reliable than latency. Repeat the sweep on a quiet machine with `--cometbft-setting` before quoting a ratio.

CometBFT at 16 nodes, starting from no commit timeout, a propose timeout of 300 ms, 10 ms gossip sleep and flush, no rate
limit, 64 KiB packets, no recheck and no indexer:

| Change | p50 / p99 ms | Messages, kB a bulletin | Cores |
| --- | --- | --- | --- |
| None | 273 / 675 | 89, 83 | 8.7 |
| Gossip sleep 2 ms, flush 1 ms | 234 / 411 | 86, 80 | 9.4 |
| Gossip sleep and flush 5 ms | 823 / 2,733 | 79, 101 | 6.7 |
| CometBFT's default commit timeout, propose timeout and gossip sleep | 2,022 / 3,267 | 77, 83 | 5.3 |
| No transaction gossip | 1,901 / 3,556 | 15, 37 | 4.0 |
| Transactions go to 2 peers | 299 / 501 | 29, 46 | 6.0 |

The 5 ms row lies between two much better ones, which shows the noise.

**Wrong guess: the settings for 16 nodes carry over to 61.** With transactions flooded to all 22 peers, three runs (propose timeouts of
300 ms and 1 s, gossip sleeps of 10 and 50 ms) were stopped unfinished. A node had sent about 1 GB for 9 MB of bulletins, and one
cluster's directories held 38 GB. CometBFT writes each block part that it receives to its log, duplicates included. The first of these
runs probably caused a full disk, so the driver now stops a run that has used half of the free space.

At 61 nodes with transactions going to 3 peers, which favors CometBFT, since those 3 could be liars:

| Absent | Propose timeout | Gossip sleep | p50 / p99 ms | Messages, kB a bulletin | Cores |
| --- | --- | --- | --- | --- | --- |
| 0 | 3 s | 50 ms | 2,674 / 4,244 | 268, 630 | 20.6 |
| 0 | **1 s** | **50 ms** | 3,607 / 4,762 | 252, 627 | 18.0 |
| 0 | 1 s | 10 ms | 3,631 / 5,159 | 285, 635 | 18.6 |
| 20 | 3 s | 50 ms | 3,699 / 5,645 | 108, 337 | 13.5 |
| 20 | **1 s** | **50 ms** | 1,711 / 3,285 | 149, 301 | 12.3 |
| 20 | 400 ms | 50 ms | 2,738 / 3,748 | 128, 429 | 14.2 |

Each absent proposer costs one propose timeout, while a timeout below the time to spread a block wastes the round. The bold
values are the default. They suit 61 nodes on a busy machine; smaller or quieter clusters should do better with shorter ones.
The experimental libp2p transport and other database backends were not tried.

With these defaults a run of 15 s still wrote 62 GB and was stopped, too late, because the driver killed one node at a time.
It now kills all at once, and each node deletes the rotated files of its log, which only a restart would read.

**Start-up could hang.** One run on the busy machine and one of six on a quiet one never finished, and the logs of the second showed
validators timing out in block sync. The probable cause is that empty blocks without a pause outran them. With
`create_empty_blocks_interval = "1s"`, six runs of six started.

On a quiet machine (family 25, model 1), at 61 nodes with none absent, one run of 6 s each:

| Change from the default | p50 / p99 ms | Messages, kB a bulletin | Cores |
| --- | --- | --- | --- |
| Gossip sleep 10 ms | 4,523 / 6,765 | 237, 694 | 23.7 |
| Gossip sleep 100 ms | 3,960 / 6,028 | 205, 745 | 22.2 |
| Transactions go to 2 peers | 4,702 / 7,496 | 189, 716 | 21.0 |
| Flush 40 ms | 4,799 / 7,443 | 216, 737 | 21.0 |
| Propose timeout 3 s | 3,976 / 6,203 | 233, 690 | 22.9 |

The published runs with none absent combine the two best rows. In every row the p99 is about the length of the run, so CometBFT is
above its capacity, and each node receives about 19 times the bytes of a bulletin. **Open:** an earlier measurement outside this
repository found a p99 of 1.2 to 2.0 s with 22 peers. It was not reproduced at 3,000 bulletins/s. At 500, with the default settings, the p99 is 1.1 to 1.8 s
and the p50 is 0.55 s in each of three runs of 15 s, so the published ratio uses that rate. The settings were not tuned for it, and no rate between the two was tried.

All-to-all has one parameter, the flush interval. The default is proportional to n, and is 10 ms at 61 nodes.

| Nodes | Flush interval | p50 / p99 ms | Messages, kB a bulletin | Cores |
| --- | --- | --- | --- | --- |
| 16 | 1 ms | 32 / 65 | 33, 22 | 7.0 |
| 16 | 3 ms | 21 / 42 | 25, 22 | 7.0 |
| 16 | 8 ms | 28 / 37 | 10, 18 | 5.3 |
| 61 | 10 ms | 120 / 222 | 100, 194 | 17.9 |

## The first published comparison

At `a375371`, quorate's p99 at 3,000 bulletins/s was 217 (197-450) ms with none absent and 92 (83-109) with 20, and all-to-all was faster in every run,
at 134 (95-138) and 49 (48-61). The first second of the load set quorate's p99 then. At `1002d6a`, after that was fixed, the same commands gave 84 and 65.
CometBFT left over 90% undelivered in one of the three runs with none absent, both times. The cause was not investigated.
