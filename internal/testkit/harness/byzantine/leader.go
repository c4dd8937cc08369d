package byzantine

import (
	"context"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// RecordLeader returns send, extended to keep the opener of the newest time round of member self in the file
// at path, until ctx ends. That opener also opens the next round. Every member knows it, but the API does not name it.
func RecordLeader(ctx context.Context, path string, self int, send node.SendFunc) node.SendFunc {
	const writeInterval = 50 * time.Millisecond
	var leader atomic.Int64
	leader.Store(noMember)
	go func() {
		for written := int64(noMember); wait.ForDuration(ctx, writeInterval); {
			if current := leader.Load(); current != written && os.WriteFile(path, strconv.AppendInt(nil, current, 10), 0o600) == nil {
				written = current
			}
		}
	}()
	pathKind, readingKind := clock.EncodeMessage(&clock.PathMessage{})[0], clock.EncodeMessage(&clock.ReadingMessage{})[0]
	return func(peer int, data []byte) bool {
		switch data[0] {
		case pathKind:
			leader.Store(int64(self))
		case readingKind:
			leader.Store(int64(peer))
		}
		return send(peer, data)
	}
}

// ReadLeader returns the member that RecordLeader has written to the file at path.
func ReadLeader(path string) (leader int, found bool) {
	text, _ := os.ReadFile(path) // A missing file has no number.
	leader, err := strconv.Atoi(string(text))
	return leader, err == nil
}
