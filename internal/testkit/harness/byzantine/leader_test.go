package byzantine

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

func TestLeaderIsTheOpenerOfTheNewestRound(t *testing.T) {
	const self, peer = 2, 5
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	path := filepath.Join(t.TempDir(), "leader.txt")
	send := RecordLeader(ctx, path, self, func(int, []byte) bool { return true })
	for expected, message := range map[int]clock.Message{peer: &clock.ReadingMessage{}, self: &clock.PathMessage{}} {
		send(peer, clock.EncodeMessage(message))
		if !wait.ForCondition(ctx, 10*time.Millisecond, func() bool {
			leader, found := ReadLeader(path)
			return found && leader == expected
		}) {
			t.Fatalf("the file does not name member %d after a %T", expected, message)
		}
	}
}
