# F797: on slow disks a sender that hides its confirmations keeps members from being live

**Found by** CI at a load average of about 500, in `TestLiarsInRecoveriesActAndKeepThePromises/false-offers`. It is open.

**How it showed.** Four nodes carry 20 bulletins a second. One sender keeps extending its chain by two confirmed links, hides the confirmation from all, and never shows the links to the relay.
An honest node "did not serve a 404, a search and an export within 1m0s", and reported `catching_up`, `host_starved` and `disk_slow`, with 190 ms a sync.

| Real groups on two cores | Result |
| --- | --- |
| Six | 35 of 36 runs fail |
| Six, at 1e693ce1 | At least 8 of 12 fail, so the latest changes did not cause it |
| Two | 24 of 24 pass |
| Six, without the faulty sender | 6 of 6 pass |

**In the simulator,** slow syncs suffice, without a restart, an offer or a busy processor. The sender adds one link in each step, and a sync takes a uniform time from 0 to twice the mean.
These are the seconds of 60 for which some honest member of four is not current. Each range has three seeds with `IsHostBusy` and three without, except that the last row has only the former.

| Mean sync | Idle sender | Sender that omits the relay | Sender that includes the relay | Mean time from the certificate of a link to its delivery at all, if the relay is omitted |
| --- | --- | --- | --- | --- |
| 50 ms | 0 | 0 | 0 | 0.7 to 0.8 s |
| 100 ms | 0 | 0.6 to 3.6 | 3.2 to 10.2 | 1.1 to 1.2 s |
| 190 ms | 0 | 31.5 to 42.4 | 19.4 to 26.8 | 2.1 to 2.2 s |
| 300 ms | 0 | 54.3 to 57.0 | Not run | 3.3 to 3.9 s |

The longest unbroken period is 8.9 s at 190 ms, and 33 s at 300 ms. So the simulator does not show the whole minute of the real nodes, which also waited for processors and had restarted.
The hidden links keep being delivered, and the checker finds no violation.

**Cause.** A member is current only while its disk has delivered all locks that a quorum reported within the maximal lag, which is a fixed 2.5 s in a small group (`catchup/poll.go`).
The request is due after 1 s, so a lock has about 1.5 s. An abandoned lock takes 11 to 16 mean syncs: by reading, for a wait, a fetch by the members that lack it, a block that confirms it, and the write of the delivery.
The finisher's wait alone is at least two cycles and six host delays (`getSteadyDelay`), and nothing bounds that by the maximal lag. The sender always has a new such lock, so the next poll is late too.

**Wrong guess.** Omitting the relay is the cause. It makes the refusals longer at 190 ms, but they occur without it.

**Experiments,** at 190 ms and with three seeds. None is kept.

| Change | Relay omitted | Relay included |
| --- | --- | --- |
| None | 33.1 to 39.8 | 22.2 to 26.8 |
| `getSteadyDelay` is an eighth of the maximal lag | 25.2 to 37.2 | 4.2 to 8.5 |
| That, and the group always counts as steady | 26.8 to 32.8 | 3.7 to 4.9 |
| Those, and no backoff | 20.4 to 23.5 | 1.8 to 6.1 |
| A maximal lag of 10 s | 0 | 0 |

**Direction.** Shorter timers do not suffice, since the syncs remain. A longer lag weakens a promise, and only moves the threshold.
A fix should keep abandoned locks out of the condition for being live. A complete read could wait for its own poll, which ends once the reported locks are delivered, where it now gets 503 as soon as the node is not live (`waitForCompleteness`).
That would turn the refusal into a delay of some seconds for the reads that demand a poll. The bound on the lag of other reads needs a rule for the poll, in the model first. Neither was tried.
[F715](bug-F715-locks-replaced-in-turn.md) and [K330](bug-F264-unconfirmed-link-on-slow-links.md) delay the delivery of a lock in other ways.

**Test.** `TestMembersWithSlowDisksStayLiveWhileASenderHidesConfirmations` in `sim`, which is expected to fail. Its controls are the same sender at 50 ms, and an idle one at 190 ms.
