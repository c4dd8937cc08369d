# F87: time messages and heartbeats have no budget

**Found by** a model-run tester. Two of seven members flooded a node. The documented limit is half a core for all peers.

**Cause.** Time messages bypassed the admission budgets, and heartbeats never left the transport. Messages without a signature were charged 5 µs, but cost 7 to 12 µs.

**Fix.** Time messages are charged to the control budget. A message without signatures that reaches a state machine costs 10 µs more. The transport reads four heartbeats
of a peer in each tick, after a burst of 64.

| Added cores, on a shared 32-core machine | Before (the tester's runs) | With a charge of 5 µs | After |
| --- | --- | --- | --- |
| Pings | 1.68 | 0.73 | 0.21 |
| Heartbeats | 1.36 | | 0.01 |
| Requests of the lag poll | 1.15 | 1.15 | 0.41 |

The tester's faulty member was rebuilt without a field that the id query no longer has. The floods are the same.

**Option.** Charging measured time would pause honest peers whenever the node itself waits for a processor.

**Tests.** `TestFloodOfTimeMessagesPausesItsPeer` in `internal/node`, and `TestFloodOfHeartbeatsIsPaced` in `internal/transport`.

**Cost.** None seen: an honest peer sends about two heartbeats a second.
