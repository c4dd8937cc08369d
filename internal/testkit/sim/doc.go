// Package sim runs the production state machines of packages broadcast and clock on a
// simulated network, disk and clock. A seed determines the group, the load and every fault.
//
// [RunSchedule] injects faults within the fault bound while it checks safety at every
// step. It then repairs the group and requires convergence. journal/simulator.md lists the
// faults and the checks.
//
// Signatures are placeholders. Forgery is modeled as impossible: the adversary's code
// signs only for faulty members, and copies the other members' signed messages.
package sim
