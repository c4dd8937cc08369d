# A sender that replaces its locks without end

**Problem.** A sender may stamp one entry any number of times while no voter has locked it, and keep the echo certificates hidden.
If it then reveals one every 25 ms, the locks of the members that it picks are always young. Complete answers wait for each link that a member has held since the request,
so one lock that is neither finished nor outranked ends `live`. `acceptance/faultymember --replace-locks` has two such attacks, which were found by reading.

| Attack | Cause | Rule |
| --- | --- | --- |
| `root`: the relay keeps the first lock, and the others get the later ones | Only a push of another member's finisher could outrank it, and the backoff of those survived every replacement. The refusals grew with it, towards a minute. | A finisher's timer ends with the links that it began with. A voter that has met conflicting certificates answers a rejected finisher with its own, at a rate for each peer. |
| `child`: all hold a parent, and one voter gets one child after another | That voter had echoed a rival of the parent, so the parent needed another echo. The pause after a replacement covered the whole stream. | The pause does not apply to a lock that is no longer young. |

Refused requests for `/readyz`, of 402 at the three honest nodes of four in 35 s (`TestReplacedLocksLeaveNodesLive`, one run each):

| | `root` | `child` |
| --- | --- | --- |
| Before | 19 | 106 |
| With the first rule | 0 | 106 |
| With both | 0 | 0 |

The model of progress has one height, where a lock that is not young has always outlasted the pause. So it could not show the second attack. It has [since gained the rule](rejected-finishers.md).

**Not built.** A reset of only the backoff would make all members push a window to all peers about once a second, for as long as the sender continues.

**Large chains.** At first a voter answered one finisher with 125 kB/s. In the simulator, with the budgets for peers, `root` with a chain of 768 KiB and one replacement in 200 ms
then kept the relay of four members from being current for 5 s of 7.5 (512 KiB in 150 ms: 2 s). A cap of 750 ms on the pause between two answers left 0.2 s, and would have let 20 faulty finishers draw over 50 MB/s.
Now all finishers share 31 MB/s, or an eighth of a slow link. `TestMembersStayCurrentWhileSendersReplaceTheirLocks` has no refusal for the seeds 0 to 7.

**Wrong guess.** A finisher serves one sender at a time, but 4 such senders of 13 members and 8 of 25 caused no refusal.

Large chains in larger groups and on slow links were [measured later](bug-F715-locks-replaced-in-turn.md).
