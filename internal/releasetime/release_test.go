package releasetime

import (
	"testing"
	"time"
)

// A large group confirms its first entries late. Each member would otherwise ask 100 peers about those of all senders.
func TestLateFirstOpeningIsNotSuspect(t *testing.T) {
	for lateIndex, expected := range []bool{false, true, true} {
		links := buildChain(3, time.Minute, 2)
		for index, link := range links {
			links[index].Certificate = confirmLink(link, time.Millisecond)
		}
		links[lateIndex].Certificate = confirmLink(links[lateIndex], time.Minute)
		if actual := HasSuspectLink(group.Roster, links); actual != expected {
			t.Errorf("HasSuspectLink is %t with a late release at index %d, expected %t", actual, lateIndex, expected)
		}
	}
}
