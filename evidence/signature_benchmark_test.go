//go:build unix

package evidence_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// signBlocks returns the checks of 64 blocks, each with voteCount votes by distinct members and two entries
// by each of senderCount members. Blocks differ, so a benchmark reads all of each key's table.
func signBlocks(group *testroster.Group, voteCount, senderCount int) (blocks [64][]evidence.SignatureCheck) {
	for block := range blocks {
		members := rand.Perm(len(group.Members))
		for index := range voteCount + 2*senderCount {
			member, size := members[index%len(members)], 95
			if index >= voteCount {
				member, size = members[(index-voteCount)/2], 170
			}
			blocks[block] = append(blocks[block], signCheck(group.NodeKeys[member], member, fmt.Sprintf("%0*d", size, rand.Int())))
		}
	}
	return blocks
}

// getProcessorTime returns this process's user and system time in nanoseconds.
// Unlike the elapsed time, it is meaningful when more processes than cores run the benchmark.
func getProcessorTime() int64 {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func BenchmarkVerifySignatures(b *testing.B) {
	for _, shape := range []struct{ memberCount, voteCount, senderCount int }{{61, 1, 0}, {61, 0, 1}, {61, 41, 30}, {1000, 667, 0}} {
		b.Run(fmt.Sprintf("members=%d/signatures=%d", shape.memberCount, shape.voteCount+2*shape.senderCount), func(b *testing.B) {
			group := testroster.NewGroup(shape.memberCount)
			blocks := signBlocks(group, shape.voteCount, shape.senderCount)
			for _, checks := range blocks[:8] {
				group.VerifySignatures(checks)
			}
			startTime := getProcessorTime()
			for index := 0; b.Loop(); index++ {
				if !group.VerifySignatures(blocks[index%len(blocks)]) {
					b.Fatal("a valid signature is rejected")
				}
			}
			b.ReportMetric(float64(getProcessorTime()-startTime)/float64(b.N*len(blocks[0])), "cpu-ns/signature")
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := evidence.NewPrivateKey([32]byte{1}), make([]byte, 95)
	for b.Loop() {
		key.Sign(message)
	}
}

func BenchmarkSummarizePayload(b *testing.B) {
	for _, bulletinCount := range []int{2, 1000} {
		var payload []byte
		for index := range bulletinCount {
			content := evidence.Content{ID: fmt.Sprint("bulletin-", index), Topic: "prices", Body: make([]byte, 100)}
			payload = evidence.AppendBulletin(payload, &evidence.Bulletin{Content: content})
		}
		b.Run(fmt.Sprint("bulletins=", bulletinCount), func(b *testing.B) {
			for b.Loop() {
				requireValue(evidence.SummarizePayload(payload))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*bulletinCount), "ns/bulletin")
		})
	}
}
