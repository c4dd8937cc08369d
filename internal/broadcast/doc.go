// Package broadcast is quorate's Byzantine reliable broadcast, as a deterministic
// state machine: it does no I/O, reads no clock and starts no goroutine.
// docs/architecture.md describes the protocol.
//
// The caller serializes all calls of an Engine. After each input it
//
//  1. sends the messages of TakeOutput and starts its reads and verifications;
//  2. if HasWrite and no write is in progress, stores TakeWrite with one sync and
//     then calls ConfirmSync, which releases the votes that depend on that write;
//  3. if HasLoad and no load is in progress, reads the links of GetLoad and calls HandleLoad;
//  4. calls Tick no later than GetDeadline.
//
// Messages passed to Step have been decoded and verified by package wire. If a
// write fails, the caller discards the Engine and builds a new one from the disk.
//
// The files follow the roles of a node:
//
//	publish            sender.go, window.go, retry.go, reopen.go, congestion.go, bandwidth.go
//	relay              early.go, relay_queue.go, relay.go, pacing.go, tally.go
//	choose the relay   term.go, latency.go, exposure.go, standby.go, side_relay.go
//	change the relay   attachment.go, link_request.go
//	vote               voter.go, stream.go, locks.go, echo_locks.go, equivocation.go
//	limit lock memory  offload.go
//	deliver            pool.go, delivery.go
//	give totality      catchup.go, reply_size.go, push.go, resubmit.go
//	bound the lag      lag.go
//	restore old votes  rejoin.go, lock_request.go, report.go, fork.go
package broadcast
