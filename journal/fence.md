# Two processes with one key

**Problem.** An outside check ran one key at two sites. Both were ready, and 55 ids were delivered twice. An id was looked up once, at admission. The other
process then opened a higher incarnation and delivered it, and the first reopened and proposed its dropped batch again. The simulator has twins but no ids,
and the harness does not judge a twin's ids, since that member is faulty.

**Safety.** A batch can only follow its own opening entry and its own batches, and that entry is on disk before the window opens. So a lookup holds for exactly
one incarnation, and the batcher repeats it for each request that was checked in another. If an id has appeared, the request starts again, and gets the first
record or a conflict. If part of it is delivered, its outcome is unknown. None of this depends on the fence.

**The fence.** These options were reasoned about, not measured.

| Option | Why not |
| --- | --- |
| The newest process wins, and a superseded one stops for good | A copy that is started by mistake takes over, and stopping it leaves nobody. |
| A lease in the stream | An idle sender would have to publish renewals, and every restart would wait for the expiry. |
| Use the peers' reports of two live connections | Chosen. The transport already probes both, so a crashed process causes no report and a restart no wait. |

A process that does not own the stream signs no opening entry while `f+1` peers report two processes. Two quorums may share fewer than that, so one report
suffices once another opening entry has followed its own. That proves a second process, but not that it still runs, so [the rule has since changed](bug-F51-one-report-fences.md).

**Remains.** Two processes that restart together can both be fenced: neither can tell that the other does not own the stream. Both then refuse, and
report `duplicate_key`. A fenced process still votes. Twins now stop competing, so `twins.toml` is a milder attack; the simulator's twins get no reports and still compete.
