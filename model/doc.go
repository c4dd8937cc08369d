// Package model is an abstract model of the locks of the two-phase broadcast: echo, ready, delivery, finishing,
// complete answers, rejoin, the prepare of a closing, and the upgrade. It shares no code with the product.
// Senders are independent, so it has one, which has signed every link of a tree.
//
// The network and the proposers are the scheduler: any item can reach any voter at any step, in any round, and the
// votes of one round accumulate across its blocks. Byzantine members have no state: they complete any
// quorum, and report no locks. A restart includes the wait of one block lifetime.
//
// Packages stamps, sender, progress and closing model times, openings, active adversaries and ballots.
package model
