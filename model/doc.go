// Package model is an abstract model of broadcast and rejoin, with an explicit-state
// checker. It shares no code with the product. Senders are independent, so it has one.
//
// The network, the relays and the blocks are the scheduler: any signed entry can reach
// any voter at any step, and votes on an entry accumulate until they form a certificate.
// A voter's restart includes its wait of one block lifetime, which expires its votes.
// Byzantine voters have no state: they complete any certificate, and answer a rejoin
// query with anything that the sender signed.
//
// A voter's head is its highest certified link. Delivery takes q confirmations, or a
// ready certificate one window higher.
//
// The checker verifies, in every reachable state, the properties of type [Property].
// Each [Mutation] removes or misreads one clause of the protocol, and violates one of them.
//
// Not modeled: clocks, stamp values, payloads, and progress while liars are active.
package model
