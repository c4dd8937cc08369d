# K1: a node whose counter stopped unnoticed served stale time

**Found by** the project's own fault tests. **Closed.**

**Cause.** A request that arrives right after a freeze finds the memory, the counter and the kernel's clocks of a node that was never frozen. Only input that was
produced after the request arrived can tell the two apart. An earlier correction opened a round as soon as the source jumped, which still left one poll interval of stale answers.

| What to read after the request arrives | Result |
| --- | --- |
| The source | `system` freezes with the guest. So does a chrony on loopback, the documented set-up, and the node cannot tell. ntpsec allows one request a second. |
| A hypervisor's clock | Exists only on some hosts, so it needs a second mechanism beside it. |
| A fresh round | 9 messages a member, with signatures, and it can use a sample from before the freeze. |
| `f+1` peers' trusted time (chosen) | One round trip, no signature, the same for every source. |

**Details, and wrong guesses.**

- A request must not join a check that has begun: the replies can wait in the socket during the freeze. It joins the next one.
- Querying only the `f+1` fastest peers would halve the messages, but one silent liar would then cost a timeout in each check. `2f+1` need none.
- Serving the hull of any overlapping replies lets one liar make the answer arbitrarily wide. Allowing no widening would make many answers
  wait for a timer. The node accepts half of its width plus the time that it has waited, so peers that are honestly wider only delay it.
- The first version confirmed only `latest`, since a freeze leaves `earliest` correct. A fast counter does not, and 8 more bytes closed that too.
- The budget of 10,000 queries a second comes from the receivers' accounts: 15 µs for each query and reply is 0.3 of a core if every member uses it up, and peers are paused from 0.5.

**Cost.** `GET /v1/time` in a closed loop at one of 4 nodes with `GOMAXPROCS=4`, over loopback. Three alternating runs of 3 s, on 32 threads of an AMD EPYC
with a load average of about 30 from other work, which rose during the last run.

| | 837759b | With the check |
| --- | --- | --- |
| Mean latency, 1 client | 0.14, 0.13, 0.14 ms | 0.40, 0.33, 0.46 ms |
| Answers a second, 64 clients | 86,000, 103,000, 79,000 | 55,000, 61,000, 20,000 |
| Answers a second, 256 clients | 98,000, 116,000, 96,000 | 83,000, 93,000, 35,000 |

At 16 nodes, one run with a load average of 50 to 65 gave 0.14 and 1.1 ms, 36,000 and 13,000 a second with 64 clients, and 56,000 and 23,000 with 256.
A client gets at most one answer for each check. The budget allows 909 checks a second at 16 members and 244 at 61, where 50,000 answers a second need over 200 concurrent requests.

**Other uses of stale time**, by reading the code:

| Use | Effect |
| --- | --- |
| A complete answer (404, search, export) | An announcement that a peer sent during the freeze could count as later than the request. These answers now use the confirmed time. |
| The node's own bulletins | `accepted` is too early, which only widens the interval. `latest` comes from the voters. |
| Its votes | One stale vote of at most `f`, which the stamp rule tolerates. |
| Deadlines | A drop is reported once `earliest` has passed the deadline, and a stale `earliest` only delays that. The interval's end comes from the voters. |
| `live`, `/readyz`, the status, metrics (K81) | All use the check, at every size. Open streams share one for each progress line. By calculation a line each second would cost 1,000 members 667 queries a second each, against 241 requests of the lag poll, so a large group has that poll's interval: 167 a second. A sample of 15 peers would be cheaper, but has a majority of liars in 9% of the checks. |
| More than `f` stale votes | See [K80](bug-K80-common-freeze.md). |

**Tests.** `TestFrozenNodeServesNoStaleTime`, `TestRequestAfterFreezeJoinsNoEarlierCheck`, `TestCounterThatJumpsAheadGivesNoWrongTime`, and `bad-counter.toml`, in which the harness now judges the faulty members' answers too.

## Rules and limits in detail

As built at `dd43ec01d`.

### The counter

A node ties every time bound to its **counter**, `CLOCK_MONOTONIC_RAW`, which no daemon steps or slews. The counter's
rate error must be within `max_drift_ppm` (ρ). A node does not start if the counter advances in steps above 50 µs, as with the
clocksource `jiffies`. After a system suspend the node adds its length and 2 s to the counter, so that no timeout ends late. No sample,
ping or round survives a restart or a suspend.

### Frozen machines

While a virtual machine is frozen, none of its clocks advances. So a node confirms its time outside the machine for each answer of `/v1/time`, each
[complete answer](../docs/api.md#complete-answers), `/readyz`, `/v1/status`, `/metrics` and each progress line. That also covers a counter outside ρ.

1. After the request has arrived, the node sends a nonce to `2f+1` connected peers, one after another until the replies suffice. Each replies with its trusted time. Waiting requests share the next nonce, and open streams one for each progress line.
2. The node widens its interval to bounds that `f+1` replies support. One of those is honest, so the result is correct whatever the counter did.
3. It waits while a bound is further from its own than half of its width plus the time so far. It refuses once it has no trusted time or fewer than `f+1` connected peers, or after 5 s.
   Metrics and progress lines wait for half of the [maximal lag](../docs/guarantees.md#the-lag-of-a-live-node).

From 97 members on, the node queries a random sample instead: about 55 peers, and more, up to `2f+1`, while some do not reply. It needs so many replies of the sample that
all are faulty with a probability below 2^-40.

An answer thus takes one round trip, and a node that is cut off serves none. A node sends at most 10,000 such queries a second,
so under continuous requests a check starts every 2 to 4 ms at 61 members. On [slow links or a busy host](../docs/overload.md) it asks fewer peers, and checks are up to a second apart.

**A group of up to 3** tolerates no stale vote, so each publish passes the check too, and each check also queries the source. That shows nothing if the source is on the frozen machine.
While the [poll period](../docs/time-sources.md#polling) is above 250 ms there are no such queries. Two or three members then rely on a peer, and a single member waits for its next poll.
It therefore does not start with a `time_poll_interval` above 2 s. Lower that setting before a group shrinks to one member.

**In a larger group** a frozen member counts among the `f`, whose stale votes the [stamp rule](../docs/formats.md#stamp-rule) tolerates. No member votes for a block or a bulletin
from after its own time. Once `f+1` peers have sent such a time, it refuses time until its next round.

**If more than `f` machines can freeze together,** as on one hypervisor, set `host_clock_device` to the hypervisor's clock: `/dev/ptp_kvm`, from the kernel module `ptp_kvm`.
The node reads it at every use of trusted time, and refuses while it is ahead by more than `max_reading_width`. It must give UTC, and the node's user must be able to read it.
With the packaged unit, also set `PrivateDevices=no`. Without such a clock, a common freeze can give [intervals that end too early](../docs/guarantees.md#assumptions).
