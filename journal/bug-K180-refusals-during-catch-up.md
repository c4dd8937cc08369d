# K180: refusals in three fault scenarios at full size

**Found by** one run of each scenario at `bc5887d`: 61 nodes and 3,000 bulletins/s, on 32 cores of an AMD EPYC without AVX-512 IFMA, whose host was quiet. No answer was wrong.

| Scenario | Publishes that got 429 | A first example, in s after the load's start |
| --- | --- | --- |
| `wipe` | 5,893 of about 119,000 | 11.2 |
| `partition` | 14,747 of about 164,000 | 14.8 |
| `roster-members-down` | 193 of about 104,000 | 21.0 |

`restore`, `kill-all` and `power-loss` passed. The third release was not run beside them, but `wipe` and `roster-members-down` have passed with it.

**Cause.** Not traced. `steady` already takes 22 of the 32 cores. The suspects are the comparison of fetched links with a quorum, which costs up to `n²` link reads for each reply,
and the deliveries that a member holds until it is current (K142).
