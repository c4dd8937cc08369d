// Package acceptance tests the quorate binary from outside, through its commands, files and HTTP API.
//
// It imports only the standard library, so that no defect can be shared between the product and
// its test. It has its own NTP servers, TCP proxies and history checker. Only its Byzantine
// member, the command faultymember, links the product, and the tests of the Go client link their subject.
//
//	go test ./acceptance
//	go test ./acceptance -run RandomFaults -fault-count 40 -seed 7
//	go test ./acceptance -run RandomFaults -nodes 25 -fault-kinds partition,damage
//	go test ./acceptance -run ByzantineMembers -fault-count 24 -timeout 0 -previous-quorate PATH
package acceptance
