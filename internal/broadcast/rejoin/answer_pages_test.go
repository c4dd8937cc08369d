package rejoin

import (
	"runtime"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// buildSummary returns tipCount tips above height 0.
func buildSummary(peer, tipCount int) (summary wire.Summary) {
	summary.Tips = make([]wire.Tip, tipCount)
	for index := range summary.Tips {
		summary.Tips[index] = wire.Tip{Height: uint64(index + 1), Digest: [32]byte{byte(peer), byte(peer >> 8)}}
	}
	return summary
}

func TestAnswersShareOneMemoryLimit(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, peerCount, tipCount int
		// growsByReplies makes the peers report one tip first, and the others in replies that nobody has requested.
		growsByReplies bool
	}{
		"a lock of each of 1,000 senders": {memberCount: 1000, peerCount: 999, tipCount: 1},
		"false tips":                      {memberCount: 301, peerCount: 100, tipCount: wire.MaxChainLength},
		"false tips in replies":           {memberCount: 301, peerCount: 100, tipCount: wire.MaxChainLength, growsByReplies: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQuery(t, test.memberCount)
			r.Member.OffloadPool = offload.NewPool(r.Roster, roletest.Self, func() (disk.File, error) {
				return disk.OS.Create(t.TempDir() + "/scratch")
			})
			initialSize := testheap.MeasureSize()
			for _, peer := range listPeers(test.peerCount) {
				tipCount := map[bool]int{false: test.tipCount, true: 1}[test.growsByReplies]
				report := wire.BuildReport(test.memberCount, func(int) wire.Summary { return buildSummary(peer, tipCount) })
				r.HandleAnswer(peer, &wire.Answer{Nonce: r.query, Report: report})
				for sender := 0; test.growsByReplies && sender < test.memberCount; sender++ {
					r.HandleLockReply(peer, &wire.LockReply{Nonce: r.query, Sender: sender, Summary: buildSummary(peer, test.tipCount)})
				}
			}
			size := testheap.MeasureSize() - initialSize
			t.Logf("the answers take %d MiB", size>>20)
			roletest.RequireBetween(t, "size of the answers", size, 0, 3*r.Member.MaxResidentBytes/2)
			runtime.KeepAlive(r)
		})
	}
}

func TestAnswerCountsOnlyOnceItsLastPageIsMerged(t *testing.T) {
	const memberCount, lastSender = 7, 6
	r := startQuery(t, memberCount)
	r.UseOffloadPool()
	r.Member.MaxResidentBytes = 1
	for _, peer := range listPeers(memberCount - 1) {
		report := wire.BuildReport(memberCount, func(sender int) wire.Summary { return buildSummary(0, 1+sender/lastSender) })
		r.HandleAnswer(peer, &wire.Answer{Nonce: r.query, Report: report})
	}
	r.height = 1
	r.requireComplete(false)
	requests := roletest.TakeSent[*wire.LockRequest](r.Fixture)
	roletest.RequireEqual(t, "sender of the last request", requests[len(requests)-1].Message.Sender, lastSender)
	r.height = 2
	r.requireComplete(true)
}
