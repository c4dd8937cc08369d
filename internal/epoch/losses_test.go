package epoch

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// getTestPosition returns that of the link at height, in a chain with ten bulletins in each link.
func getTestPosition(height uint64) evidence.Position {
	return evidence.Position{Height: height, LastSequence: 10 * height, Digest: evidence.Digest{byte(height)}}
}

func newTestLoss(sender string, afterHeight, lastHeight uint64) evidence.Loss {
	after := getTestPosition(afterHeight)
	return evidence.Loss{Epoch: 1, Sender: sender, After: after, LastHeight: lastHeight, LastSequence: 10 * lastHeight}
}

// Member 0 lies. Member 1 has the links 5 and 6 of node-0, and member 2 the first two. Then members 0 and 2 swap their lists.
func TestLossesTakeOnlyHeightsFromPeers(t *testing.T) {
	t.Parallel()
	own := []evidence.Loss{newTestLoss("node-0", 0, 9), newTestLoss("node-1", 3, 5), newTestLoss("node-2", 0, 9)}
	expected := []evidence.Loss{newTestLoss("node-0", 2, 4), newTestLoss("node-0", 6, 9), newTestLoss("node-1", 3, 5)}
	for name, test := range map[string]struct {
		alterLoss func(*evidence.Loss)
		isKnown   bool
	}{
		"nothing":                    {func(*evidence.Loss) {}, true},
		"the digest":                 {func(loss *evidence.Loss) { loss.After.Digest[0] = 0xff }, true},
		"the first sequence":         {func(loss *evidence.Loss) { loss.After.LastSequence++ }, true},
		"the last sequence":          {func(loss *evidence.Loss) { loss.LastSequence = loss.After.LastSequence }, true},
		"a link that it cannot show": {func(loss *evidence.Loss) { loss.After.Height++ }, false},
	} {
		s := newSimulation(t, 0, 4, 0)
		voter, altered := s.processes[3], slices.Clone(expected)
		for index := range altered {
			test.alterLoss(&altered[index])
		}
		lists := [][]evidence.Loss{
			altered, {newTestLoss("node-0", 0, 4), newTestLoss("node-0", 6, 9), own[1]}, {newTestLoss("node-0", 2, 9), own[1], own[2]},
		}
		for _, liar := range []int{0, 2} {
			for peer, missing := range lists {
				voter.Step(s.getNow(), peer, &Status{Reason: ReasonRecovery, MissingLinks: missing})
			}
			voter.FindLinkBounds = func(id LinkID, holders []int) (LinkBounds, bool) {
				return LinkBounds{getTestPosition(id.Height), 10 * (id.Height - 1)}, !slices.Equal(holders, []int{liar})
			}
			losses, isKnown := voter.computeLosses(&Status{MissingLinks: own})
			if isKnown != test.isKnown || isKnown && !slices.Equal(losses, expected) {
				t.Errorf("member %d alters %s: the losses are %v, known: %t, expected %v, known: %t",
					liar, name, losses, isKnown, expected, test.isKnown)
			}
			slices.Reverse(lists)
		}
	}
}

func TestDecoderRequiresAscendingRangesOfMissingLinks(t *testing.T) {
	t.Parallel()
	s, first := newSimulation(t, 0, 4, 0), newTestLoss("node-1", 2, 5)
	for second, isValid := range map[evidence.Loss]bool{
		newTestLoss("node-1", 5, 6): true, newTestLoss("node-2", 0, 1): true,
		newTestLoss("node-1", 4, 6): false, newTestLoss("node-0", 7, 8): false,
	} {
		if _, err := s.decoder.Decode(1, (&Status{MissingLinks: []evidence.Loss{first, second}}).Append(nil)); (err == nil) != isValid {
			t.Errorf("the error with the second range %v is %v, expected it to be valid: %t", second, err, isValid)
		}
	}
}
