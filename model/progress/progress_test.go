// The search shares no memory between goroutines, and the race detector slows it twelvefold.
//go:build !race

package progress

import (
	"flag"
	"fmt"
	"testing"
)

var isDeep = flag.Bool("deep", false, "also check longer lists of hidden certificates")

// Each hidden certificate can cost one finishing timeout and two attempts, and so can the last lock. A finisher also waits once for each.
func TestHiddenCertificatesBoundTheStall(t *testing.T) {
	configs := []Config{{IsSenderHonest: true}}
	lists := [][]uint8{{0}, {0, 1}, {1, 0}, {0, 1, 0}}
	if *isDeep {
		lists = append(lists, []uint8{0, 1, 0, 1}, []uint8{1, 0, 1, 0}, []uint8{1, 2, 1, 0}, []uint8{0, 1, 0, 1, 0})
	}
	for _, links := range lists {
		configs = append(configs, Config{Certificates: links}, Config{IsSenderHonest: true, Certificates: links})
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%+v", config), func(t *testing.T) {
			t.Parallel()
			tickCount, stateCount := MeasureStall(config)
			limit := (len(config.Certificates) + 1) * (finishingTimeout + 6)
			if !config.IsSenderHonest {
				limit += len(config.Certificates) * finishingTimeout
			}
			if tickCount > limit {
				t.Errorf("the stall lasts %d ticks, expected at most %d", tickCount, limit)
			}
			t.Logf("%d ticks, %d states", tickCount, stateCount)
		})
	}
}

// A Byzantine sender can get any number of its fresh links certified.
func TestOutrankedCertificatesDoNotProlongTheStall(t *testing.T) {
	expected, _ := MeasureStall(Config{Certificates: []uint8{1, 0}})
	if tickCount, _ := MeasureStall(Config{Certificates: []uint8{1, 2, 1, 2, 1, 2, 0}}); tickCount != expected {
		t.Errorf("the stall lasts %d ticks with 6 outranked certificates, expected %d as with 1", tickCount, expected)
	}
}

func TestEveryMutationStallsWithoutEnd(t *testing.T) {
	for _, config := range []Config{
		{Mutation: KeepYoungLocks, IsSenderHonest: true},
		{Mutation: SkipReplacementPause},
		{Mutation: PauseEqually, IsSenderHonest: true, Certificates: []uint8{0, 1, 0}},
		{Mutation: ResetAgeOnRecertify},
		{Mutation: RepeatYoungLocks, IsSenderHonest: true},
		{Mutation: PublishSenderVotes, IsSenderHonest: true},
		{Mutation: IgnoreRejections},
		{Mutation: RetrySlowly, IsSenderHonest: true},
		{Mutation: ForgetFinishers},
		{Mutation: IgnoreOutrankedRivals},
		{Mutation: PauseOldLocks},
	} {
		if config.Certificates == nil {
			config.Certificates = []uint8{0, 1}
		}
		if tickCount, _ := MeasureStall(config); tickCount != Unbounded {
			t.Errorf("%+v: the stall lasts %d ticks, expected no end", config, tickCount)
		}
	}
}
