# What a faulty member controls

Faulty members had stopped groups in four ways: a node waited on a condition that one member controls, a count stood in for a set, a peer's value was used before it was bounded,
or an honest member paid for another's traffic. This audit asked of each wait and each peer's value who controls it. Its verdicts come from reading, unless they name a bug, which has a test.

**Read whole:** `admission`, `checkpoint`, `conflict`, `epoch`, `idlookup`, `releasetime`, and the peer-facing files of `node`. **In part:** `transport` (not its writer, sockets
or idle probes), `dissemination` (not repairs or parents), and `broadcast` (not `pool`, the sender's window, or the unchanged parts of `voter` and `relay`). **Not read:** `clock`.

## Messages about a named epoch

| Wait or value | Who controls it | Verdict |
| --- | --- | --- |
| The epoch and the inner kind | The peer | Checked before use. An unknown kind is ignored and charged by its size. |
| A conflict's claims | The peer | At most `n`, ascending, in range. Only an asked peer's reply counts. |
| Reads for those claims | The peer names the links | [F134](bug-F134-peer-named-reads-held-the-slice.md) |
| A confirmed conflict | A set of `f+1` peers | Sound. A restored one ends once all but `f` have replied. |
| Warnings about conflicts | One peer | [F137](bug-F137-conflict-replies-flood-the-log.md). It can still keep a warning that names it in the status. |
| Proofs of equivocation | The peer | [F133](bug-F133-forged-proofs-were-not-charged.md) |
| A release query | The peer | At most 1,024 questions and 4 MiB of reads. F134. |
| A release reply | The peer | Nonce, counts and indexes are checked. A forged certificate costs one check. |
| The end of a release search | `n-f-1` answers, or 8 s | Needs no faulty peer. A silent one adds 100 ms to each wave. |
| A checkpoint search | The peer | A scan of about two days' slots in one slice. Results are verified, and a faulty peer can only withhold one. |
| The end of that search | Every reachable peer, or a block lifetime | A silent peer delays a search that finds nothing near by that lifetime. |
| A query for time rounds | The peer | Parses one segment in one slice. The read classes still share the time equally. |
| A copy of time rounds | The asked peer | [F131](bug-F131-oversized-copy-of-rounds.md). A silent peer costs 8 s in the background. |
| Statements of lost links | Every peer, or `f+1` that recorded the loss | One silent peer delays the record until `restore_without` names it, by design. The sizes are fixed. |
| An id lookup | `f+1` equal replies | Sound. After a loss: [F138](bug-F138-invented-id-after-a-loss.md), open. |
| A fetch's timeout | A late reply doubles it, a prompt one halves it | At most 8 s, and two thirds of the peers lower it. |
| The distance of an anchor | Eight useless replies | An honest reply ends the search, and a failed fetch resets it. |

## Closings and successors

| Wait or value | Who controls it | Verdict |
| --- | --- | --- |
| Inherited locks in a status | The peer | [F135](bug-F135-claimed-locks-without-a-closing.md) |
| A lock's denial, and a head above the certified one | Sets of `f+1` members | The honest members alone reach one of them. |
| Searches that wait for inherited locks | A faulty sender | End after 15 block lifetimes. |
| The proposer | The lowest valid ticket | A faulty one wastes its ballot. Forged tickets are charged. |
| Reports and their successors | The peer | Verified, and charged by size. Clearing the cache costs a verification that honest peers are charged for anyway. |
| The checks of `roster apply` | Reports of `n-f` voters and `f+1` holders | The honest members suffice. Probes have a timeout and a size limit. |
| The survey at a start | `f+1` answers, at most 21 | Only a verified closing has an effect. Above 61 members the faulty ones can be all 21, if they answer first. |

## Checkpoints

| Wait or value | Who controls it | Verdict |
| --- | --- | --- |
| A request that is never decided | The collector | One slot for each peer. It keeps the ticks at 5 ms. |
| A collection | `q` signatures of the collector's own heads | Needs no faulty peer. |
| The survey's timeout | The first answer starts it | If the honest peers connect over a block lifetime after a faulty one, the node fetches the whole history. That costs time only. |

## Broadcast

| Wait or value | Who controls it | Verdict |
| --- | --- | --- |
| A rejoin's answers, and the reported voter states | `q-1` answers, `n-q+1` with all votes | The honest members suffice. False locks extend a query to at most eight windows. |
| The time of a query | The asker | Delays only its own answer. |
| The wait while unlocked links arrive | Certified links | Each needs a quorum, and the wait applies only while few members have rejoined. |
| The lag poll, and claims of heads | `q-1` replies | Needs no faulty peer. Requests go in turn. |
| Terms, and a return to a lower one | `f+1` and `q` requests | The faulty members reach neither. |
| Being behind, or fenced | `f+1` claims or reports | The faulty members reach neither. |
| The allowance of a relay | The lower median of four terms | One faulty relay cannot raise it. |
| The measured speed of the links | The first reply to a probe | One faulty peer can hide slow links, or claim at most the time since the probe. It affects speed, and time on slow links (K24). |
| Requests for a sender's links | The relay | One answer in each timeout. |

## Admission, forwarding and transport

| Wait or value | Who controls it | Verdict |
| --- | --- | --- |
| The kind inside an envelope | The root | Sound. It was suspected of admitting closing and backfill messages, until its new test passed on the old code. |
| Refusals | The recipient | Affect only its own copies. |
| The current relay's budgets | The election | It has none, so a faulty relay can keep one goroutine of each member busy during its term. |
| Valid messages without use | The peer | Limited by processor time, which allows all peers some 250 MB/s. Only invalid ones share 2 MB/s. |
| The common send queues | Peers that do not read | They can fill them. Each connection keeps its allowance. |
| The shared receive buffer | Peers that send slowly | [F132](bug-F132-busy-receive-budget.md). Faulty peers can still hold the slow budget for 60 s each. |
| Frame sizes, flags and service states | The peer | Checked before use. |
| Heartbeats and reachability | The peer | 32 a second. A peer that alternates can use up the transport's common five log lines a second. The status stays right. |
| Dial slots, and connections of one member | The peer | A slot ends after a fixed time. At most three readers for each member. |
| Inbound handshakes | Any host | [F136](bug-F136-ipv6-prefix-counts-as-many-hosts.md) |

## The attacks in the harness

`false-pongs`, `repeat-envelopes` and `unconfirmed-links` are the attacks of F41, F44 and F45. At first all three scenarios passed without those fixes. That was put down to the checker, which did not require that honest nodes stay live. It explained only one of them.

| Scenario | Why it passed | Change | Without the fix | With it |
| --- | --- | --- | --- | --- |
| `unconfirmed-links` | Nothing checked `live`. | `live = true` in `expect.status`, in all three | 138 of 227 statuses fail, at 4 members | Passes |
| `false-pongs` | The overflow no longer causes a panic, only changes of relay. | `max_relay_changes = 10` | 12 and 34 changes at 4 members, 41 at 7 | 1 change at 4 and at 7 |
| `repeat-envelopes` | The attack was too weak. One forwarder's 2,000 copies a second for each liar stay far below its share in a small group, and pausing one peer harms nobody. | 200,000 a second, through all honest members, to one victim | The victim stops delivering, at 13 members | Passes |

With 110,000 copies a second through `f+1` forwarders, a run of 20 s still passed without the fix. These are single runs on a busy machine, and the changed scenarios have not run at 61 members.
