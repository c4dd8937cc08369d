//go:build unix

package evidence_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// signBlocks returns 64 blocks of voteCount votes. Blocks differ, so a benchmark reads all of each key's table.
func signBlocks(group *testroster.Group, voteCount int) (blocks [64][]evidence.SignatureCheck) {
	for block := range blocks {
		members := rand.Perm(len(group.Members))
		for index := range voteCount {
			member := members[index%len(members)]
			blocks[block] = append(blocks[block], signCheck(group.NodeKeys[member], member, fmt.Sprintf("%095d", rand.Int())))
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

// BenchmarkVerifySignatures uses the fastest backend. GODEBUG=cpu.avx512ifma=off selects AVX2, and cpu.avx2=off then the portable one.
// A cold call follows a pass over 64 MiB, which evicts the tables from the caches.
func BenchmarkVerifySignatures(b *testing.B) {
	for _, shape := range []struct{ memberCount, voteCount int }{{61, 1}, {61, 8}, {61, 41}, {61, 64}, {1000, 667}} {
		b.Run(fmt.Sprint("signatures=", shape.voteCount), func(b *testing.B) {
			group := testroster.NewGroup(shape.memberCount)
			blocks := signBlocks(group, shape.voteCount)
			for _, checks := range blocks {
				group.VerifySignatures(checks)
			}
			for _, evictedSize := range []int{0, 64 << 20} {
				b.Run(map[bool]string{false: "warm", true: "cold"}[evictedSize > 0], func(b *testing.B) {
					measureBlocks(b, group.Roster, blocks[:], make([]byte, evictedSize))
				})
			}
		})
	}
}

// measureBlocks reports the best and the median call, which are meaningful on a loaded machine too,
// and without a buffer the processor time.
func measureBlocks(b *testing.B, roster *evidence.Roster, blocks [][]evidence.SignatureCheck, buffer []byte) {
	b.Helper()
	var durations []time.Duration
	startTime := getProcessorTime()
	for index := 0; b.Loop(); index++ {
		for offset := 0; offset < len(buffer); offset += 64 {
			buffer[offset]++
		}
		calledAt := time.Now()
		if !roster.VerifySignatures(blocks[index%len(blocks)]) {
			b.Fatal("a valid signature is rejected")
		}
		durations = append(durations, time.Since(calledAt))
	}
	if len(buffer) == 0 {
		b.ReportMetric(float64(getProcessorTime()-startTime)/float64(b.N*len(blocks[0])), "cpu-ns/signature")
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[0])/float64(len(blocks[0])), "best-ns/signature")
	b.ReportMetric(float64(durations[len(durations)/2])/float64(len(blocks[0])), "median-ns/signature")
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
