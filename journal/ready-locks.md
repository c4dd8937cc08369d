# The memory of ready locks

The problem: a review calculated that `f` faulty senders can each leave a locked chain that never ends, with an echo certificate for
each link and a window of payloads. They raise the promise and withhold the opening entry's certificate, so no resubmission applies.
`TestAbandonedLocksShareOneMemoryLimit` reproduces it with an engine and a real store. It measures the heap after a collection,
with 63 links for each of `f` senders, and certificates of 1,024 entries and `n` votes.

| MiB retained, one run | 61 members, before | After | 1,000 members, before | After |
| --- | --- | --- | --- | --- |
| After the votes | 96 | 69 | 3,291 | 201 |
| After a restart | 99 | 25 | 4,261 | 46 |
| After merging the chains at a rejoin | 96 | 69 | 3,293 | 209 |

Most of the remainder is the pool, which has its own limits: 288 KiB for each sender, 48 MiB shared, and 16 MiB of certificates.

## Options

| Option | Result |
| --- | --- |
| Refuse ready entries beyond a limit | Rejected on paper. A rejoining node must merge every valid lock that a peer reports, so the limit would not hold. Faulty senders could also use it up. |
| Keep only the signed entries, and discard the rest | Rejected on paper. A reported lock counts only with its payloads and certificates, and a restarted sender must continue from it. |
| Read the links back from the snapshot | Rejected on paper. Each checkpoint would copy gigabytes, and the log, which recovery decodes in memory, grows to half of the snapshot. |
| One file for each link | Rejected on paper. A chain would take 63 syncs in one commit. |
| One immutable file for each commit that offloads | Built. It costs two more syncs for at least 2 MiB of locks, and none below the limit. |

A file is never compacted, so one lock can keep all of it. That is accepted: a faulty sender can already add 32 MiB/s to the archive, which is never deleted.

## Why it is safe

- An offloaded lock stays in the same list with its signed entries, which are all that the voting rules and the summaries read.
- A link is stripped only after the sync of its file. The file and its directory entry are synced before any log frame refers to it.
- A file is deleted only after both manifests name a snapshot that has none of its links.
- A damaged link is treated like a damaged log frame: recovery drops it, and the node rejoins before it votes. Keeping the bare lock
  instead would keep that node's rejoin answers from ever counting.

220,000 new simulator seeds passed, half of them with a limit of 1 byte or 4 KiB. The store's fault tests now offload locks in their workload.
With a limit of 1 byte, `power-loss.toml`, `restore.toml` and `corrupt-log.toml` passed with 7 nodes at 300 bulletins/s. With the default limit
and 3,000 bulletins/s the last two passed. `power-loss.toml` passed one run of three, and one of two before the change. The others violated only
availability, at the lowest priority on a machine with a load average near 100.

## Found on the way

- A block's later entries could evict a batch from the pool before its echo lock was taken. That lock then kept its payload outside every limit.
- The 32 MiB that wait for a sync counted no certificates. Each now counts once in a write.
- A rejoining node asked every peer for the same first chains, although a peer's budget admits few replies of that size. It now starts at a random sender.

## The attack on a cluster

`byzantine-abandon-locks.toml`: 61 nodes, 19 of them faulty, 3,000 bulletins/s, on a 32-core AMD EPYC VM that other jobs loaded. The behavior locks 32 links
and not 63, which is 67 MB of snapshot at each node. Each row is one run. The live heap is the honest nodes' median at about 27 s.

| Version | Live heap, MiB | Highest RSS, MiB | p50, ms | Refused of 134,109 | Catch-up after the wipe, s |
| --- | --- | --- | --- | --- | --- |
| Before | 109 | 210 | 1,997 | 55,337, throughout | 59 |
| Offloading | 90 | 214 | 382 | 18,596, in the first 11 s | 44 |
| And requests from a random sender | not read | 216 | 324 | 22,765, of which 1,049 after the first 13 s | 27 |
| The same, on tmpfs | not read | 187 | 282 | 15,945, in the first 11 s | 28 |

Every run fails on availability, and none gave a wrong answer. The RSS hardly changes, because the runtime's memory limit sets it.

Wrong guess: that the refusals come from 42 nodes writing the same windows to one disk. They remain on tmpfs. The next section has their cause.
Each faulty sender's blocks have 1,024 entries or 3.3 MB, which a budget charges only afterwards, and the top 19 ranks never relay.

The first form of the behavior sent the chain and then the block, twice. The budgets dropped most of these messages, and no node held more than four chains.

## The cause of the refusals

Later traces showed 20 to 38 MB/s of side relays' blocks and pushes at every node, against 2 MB/s of useful traffic. Peers dilute each other's share
of the bulk budget only while they wait. A large message over budget is dropped and never waits, so each of the 19 had the whole share.

The slow rejoin had another cause. The node asked every peer for eight chains in every pass, and received about 3 GB for 63 MB of chains.

| Version, one run each on the loaded machine | Refused | Catch-up after the wipe, s |
| --- | --- | --- |
| Large blocks and pushes share 4 MB/s, in turns | 0 | 30.7, which fails the limit of 30 |
| And a rejoin asks one peer at a time for a chain | 2,420 | 11.2 |

The refusals of the second run came from [a lost submission](relay-selection.md#twins-and-what-else-prolonged-a-change-of-relay) after a change of relay.
[The sweep](scenario-sweep.md) has the runs after that fix.

| Option, not built | Verdict |
| --- | --- |
| A size limit on side relays' blocks | The attack would use more and smaller blocks. |
| Wait before reading a large message | Faulty senders can fill an honest side relay's blocks, and would so pause its votes. |
| One common token bucket | Faulty peers keep it empty. With turns, an honest peer waits for at most one message of each. |

Messages of up to 256 KiB, and large ones that claim to be replies, are still bounded only by the bulk budget.
