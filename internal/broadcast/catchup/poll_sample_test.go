package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The silent peers are n-q+1, and so could be the only honest holders of a delivered link.
func TestLargeGroupNeedsAFullQuorumToConfirmANode(t *testing.T) {
	p := newTestedPoll(t, 3*evidence.MaxSmallGroupSize+1)
	var violation error
	if _, currentTime := p.answerPolls(time.Minute, p.GetQuorumSize()-2, 0); currentTime > 0 {
		violation = fmt.Errorf("the node is current for %s without a quorum of replies, expected 0s", currentTime)
	}
	knownbug.ExpectFailure(t, "K12", violation)
}
