package conflict

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// buildLinks returns a chain of sender 0 with one link for each letter of digests.
func buildLinks(digests string) (links []evidence.Delivery) {
	var predecessor evidence.Digest
	for index := range len(digests) {
		ready := &evidence.Ready{Height: uint64(index + 1), Predecessor: predecessor}
		ready.Digest = evidence.Digest{digests[index]}
		links, predecessor = append(links, evidence.Delivery{Link: &evidence.Link{Ready: ready}}), ready.Digest
	}
	return links
}

// runSearch lets suppliers reply in turn with at most three links, and reports whether search has ended.
func runSearch(search *AncestorSearch, older string, suppliers ...string) (hasEnded bool) {
	for attempt := range 100 {
		fetchHeight := search.CompareOlderHead(uint64(len(older)), buildChains(older))
		if fetchHeight == 0 {
			return true
		}
		links := buildLinks(suppliers[attempt%len(suppliers)])
		links = links[min(int(fetchHeight), len(links)):]
		search.AddLinks(fetchHeight, links[:min(3, len(links))])
	}
	return false
}

const groupChain, discardedChain = "abcdefghijklm", "abCDEFGHIJKLM"

func newGroupSearch(previous *AncestorSearch) *AncestorSearch {
	return NewAncestorSearch(previous, buildLinks(groupChain)[len(groupChain)-1].Ready)
}

func TestAncestorSearchDisprovesOnlyAnotherBranch(t *testing.T) {
	for older, expected := range map[string]bool{
		"a": false, "ab": false, "abcde": false, "abcdefghijkl": false, "ab?": false, "abC": true, "abCDE": true, "abCDEFGHIJKL": true,
	} {
		for _, suppliers := range [][]string{{groupChain}, {discardedChain, groupChain}, {"", "abc", groupChain}} {
			if search := newGroupSearch(nil); !runSearch(search, older, suppliers...) || search.IsOtherBranch() != expected {
				t.Errorf("the search for %q at %q is %+v, expected its end with IsOtherBranch %t", older, suppliers, search, expected)
			}
		}
	}
}

func TestSupplierOfAnotherBranchDecidesNoAncestorSearch(t *testing.T) {
	if search := newGroupSearch(nil); runSearch(search, "abcde", discardedChain) || search.IsOtherBranch() {
		t.Errorf("the search is %+v, expected no result", search)
	}
}

func TestAncestorSearchFollowsTheOlderHead(t *testing.T) {
	var search *AncestorSearch
	for _, step := range []struct {
		older    string
		expected bool
	}{{"ab", false}, {"abCD", true}, {"abCDE", true}, {"abC?E", true}, {"abc", false}, {"abcdef", false}} {
		if search = newGroupSearch(search); !runSearch(search, step.older, groupChain) || search.IsOtherBranch() != step.expected {
			t.Errorf("the search for %q is %+v, expected its end with IsOtherBranch %t", step.older, search, step.expected)
		}
	}
}
