// Package broadcast is quorate's Byzantine reliable broadcast, as a deterministic
// state machine: it does no I/O, reads no clock and starts no goroutine.
// docs/architecture.md describes the protocol.
//
// The caller serializes all calls of an Engine. After each input it
//
//  1. sends the messages of TakeOutput and starts its reads and verifications;
//  2. if HasWrite and no write is in progress, stores TakeWrite with one sync and
//     then calls ConfirmSync, which releases the votes that depend on that write;
//  3. calls Tick no later than GetDeadline.
//
// Messages passed to Step have been decoded and verified by package wire. If a
// write fails, the caller discards the Engine and builds a new one from the disk.
//
// This package only connects the roles of a member, each of which owns its state:
//
//	sender    signs and submits this member's entries
//	relay     builds blocks and certificates
//	election  chooses the group's relay
//	witness   times the relay for a sender whose entries are late
//	voter     echoes, locks, confirms and delivers
//	rejoin    restores forgotten votes after a start
//	catchup   fetches missed links, and bounds the lag
//
// They share packages local (identity, time, outbox), commit (the next write) and chain.
package broadcast
