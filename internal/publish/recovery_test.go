package publish

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// pollingMember has the record stored. Its peers answer a poll unless isLeftOut is set.
type pollingMember struct {
	fakeMember
	stored              evidence.Record
	isLeftOut, isSealed atomic.Bool
	completeThrough     atomic.Int64
}

const confirmedTime = evidence.Time(time.Hour)

func (m *pollingMember) GetState() State {
	return State{HasQuorum: true, HasOpened: true, IsSealed: m.isSealed.Load(), CompleteThrough: evidence.Time(m.completeThrough.Load())}
}

func (*pollingMember) GetInterval() (evidence.Interval, bool) {
	return evidence.Interval{Earliest: confirmedTime, Latest: confirmedTime}, true
}

func (*pollingMember) ConfirmTime(context.Context) (evidence.Time, error) { return confirmedTime, nil }
func (*pollingMember) ConfirmVoteTime(context.Context) error              { return nil }

func (m *pollingMember) ApplyInput(EngineInput) {
	if !m.isLeftOut.Load() {
		m.completeThrough.Store(int64(confirmedTime))
	}
}

func (m *pollingMember) FindOwnIDs(_ context.Context, ids []string, visit func(*evidence.Record) error) error {
	if m.stored.Sequence > 0 && slices.Contains(ids, m.stored.ID) {
		return visit(new(m.stored))
	}
	return nil
}

// gapHistory has given up the sequences from 1 to floor.
type gapHistory struct {
	fakeHistory
	floor uint64
}

func (h gapHistory) IsLost(record *evidence.Record) bool {
	return record.Sequence > 0 && record.Sequence <= h.floor
}

// startEpoch makes a new publisher with member the current one of process.
func startEpoch(process *Process, member Member, floor uint64) *Publisher {
	config := newTestedPublisher().config
	config.Member, config.History = member, gapHistory{floor: floor}
	publisher := process.NewPublisher(config)
	publisher.EndPause()
	process.SetCurrent(publisher)
	return publisher
}

func TestKnownIDIsAnsweredOnlyAfterAQuorumHasReplied(t *testing.T) {
	for body, expected := range map[string]error{"halt": nil, "other": nodeerror.ErrIDConflict} {
		process, member := NewProcess(), &pollingMember{stored: evidence.Record{Sequence: 1, Content: buildContents("halt")[0]}}
		member.stored.Digest = member.stored.ComputeDigest(startEpoch(process, member, 0).config.Roster.ClusterID)
		contents := []evidence.Content{{ID: "halt", Body: []byte(body)}}
		member.isLeftOut.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := process.Publish(ctx, contents)
		cancel()
		requireError(t, err, nodeerror.ErrCatchingUp)

		member.isLeftOut.Store(false)
		_, err = process.Publish(t.Context(), contents)
		requireError(t, err, expected)
	}
}

// deliverNextItem waits for a queued bulletin, and delivers it with sequence.
func deliverNextItem(t *testing.T, publisher *Publisher, sequence uint64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); publisher.queuedBytes.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no bulletin is queued, expected one for sequence %d", sequence)
		}
	}
	publisher.mutex.Lock()
	batch := proposeFirstItem(publisher)
	publisher.mutex.Unlock()
	batch.FirstSequence = sequence
	publisher.SettleDeliveries([]evidence.Delivery{{Link: &evidence.Link{Ready: &evidence.Ready{}, Subject: batch}}})
}

func TestBatchIsPublishedAgainIfARecoveryHasGivenUpItsDeliveredPart(t *testing.T) {
	const floor = 100
	process, leftOut := NewProcess(), new(pollingMember)
	first, sequences := startEpoch(process, leftOut, 0), make(chan []uint64, 1)
	go func() {
		var published []uint64
		results, _ := process.Publish(t.Context(), buildContents("halt", "resume"))
		for _, result := range results {
			published = append(published, result.Sequence)
		}
		sequences <- published
	}()
	deliverNextItem(t, first, 1)
	leftOut.isSealed.Store(true)
	first.FailRequests(ErrEpochClosed)
	second := startEpoch(process, new(pollingMember), floor)
	deliverNextItem(t, second, floor+1)
	deliverNextItem(t, second, floor+2)
	if actual, expected := <-sequences, []uint64{floor + 1, floor + 2}; !slices.Equal(actual, expected) {
		t.Errorf("the sequences are %v, expected %v", actual, expected)
	}
}
