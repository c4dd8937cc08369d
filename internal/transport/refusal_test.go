package transport

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestRefusedKeyEndsTheFastRedialsAtBothSides(t *testing.T) {
	t.Parallel()
	group, renewed := testroster.NewGroup(3), testroster.NewGroup(4)
	member := startNode(t, group, 0)
	outsider := startNode(t, renewed, 3, withAddress(0, member.GetListenAddress()))
	dialer := startNode(t, group, 1, withAddress(2, outsider.GetListenAddress()))
	outsider.waitForError(t, 0, "bad certificate")
	dialer.waitForError(t, 2, "is no node key")
	for _, refused := range []*peer{outsider.peers[0], dialer.peers[2]} {
		refused.mutex.Lock()
		if expected := refused.network.limits.maxDialDelay; refused.dialDelay != expected {
			t.Errorf("dial delay after %v is %s, expected %s", refused.lastError, refused.dialDelay, expected)
		}
		refused.mutex.Unlock()
	}
}
