# Relay attacks after the draw

A review by a model that wrote neither the draw nor the harness found that some attacks had become weaker once the relay was drawn by lottery.

| Weakness | Change | Rejected option |
| --- | --- | --- |
| `silent` members send no ticket, so the first change elects an honest relay. | `silent-relay` contests each draw, and sends nothing else. | Changing `silent`: a member without a ticket is another attack, and `mixed` has it. |
| With f = 20, `mixed` never reaches 17 of its behaviors, and only `stalling-relay` is certain to relay. | `mixed-relays` has the rest. The seed swaps a relay behavior into position 0. | Reordering `mixed`, which would remove behaviors that it ran before. |
| The opener of the newest time round opens the next, so it is predictable too. | It gets position 1. The API does not name it, so the harness's node writes it to a file. | A field in `/v1/status` that only the harness would read. |
| Members were honest during every cold start and first draw. | `byzantine-kill-all.toml` restarts all nodes with the roles in force. | |
| The delay search restarted in each term, and `marginal-relay` added a fixed 15%. | Both use one search. Faulty members share its result, and resume at three quarters of the last term's highest delay. | A result for each member: among 61, one member seldom relays twice in a run. |
| The previous relay cannot win the next draw, but its low ticket kept the other faulty members from showing theirs. | They ignore that ticket. | |

Limits: a request for fresh time lets another member open a round and become the leader, and the probes send one each second. So the leader is
certain to be faulty only at the start of the load. No scenario opposes the very first start, with empty disks.
