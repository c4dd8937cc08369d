# Changes of the roster above 100 members

These single runs (K365) had real processes on one shared 32-core machine with a load average of 75 to 230. The nodes got 7 to 16 cores, so the times show a starved host, not a limit of the protocol.

| Members | Change | Bulletins/s | From `apply` until all were ready | Publishes without 201 |
| --- | --- | --- | --- | --- |
| 103 | One key | 50 | 8 s | 4 of 1,245 |
| 127 | One key | 100 | 11 s | 412 of 3,027 |
| 127 | One key | 50 | 27 s | 1,055 of 1,245 |
| 103 | Every key, with 34 members down | 50 | 69 s | 6 of 1,245, at the kill |

Every change ended, and the checker found no wrong answer or loss. The first three runs failed `availability` by those answers, and the third `max_stall`.
In the third, the closing took 9 s, and the rest was the start of the new epoch. The first start of that group had taken 15 s.

In the last run, no member took the successor for 37 s, while the group delivered. The reason was not recorded. With `f` members down, all 68 probes for the new keys must answer within the harness's 2 s, twice.
The members that were down returned just after the seal, so that closing did not run with a bare quorum.
