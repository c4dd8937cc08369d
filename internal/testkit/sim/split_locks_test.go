package sim

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Two processes of one member signed a ready entry each, and two of the four voters locked either. One process remains, and opens again.
func TestSenderThatSplitTheLocksOpensAgain(t *testing.T) {
	author := startRejoinedNode(t)
	root := author.signOpeningLink(1, nil)
	branches := []*evidence.Link{author.signBatchLink(root), author.signBatchLink(root)}
	violation := errors.New("no opening entry of the sender gets a quorum of echoes, on either branch or below both")
	for _, parent := range append(branches, root) {
		opening, echoCount := author.signOpening(2, parent), 0
		for index := range author.GetMemberCount() {
			voter := startRejoinedNode(t)
			voter.deliver(root)
			voter.lock(branches[index%2])
			voter.supply(branches[1-index%2])
			if voter.sendBlock(voter.Limits.BlockLifetime/2, opening); takeMessage[*wire.Vote](voter).Vote.Accepts(0) {
				echoCount++
			}
		}
		if echoCount >= author.GetQuorumSize() {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "K19", violation)
}
