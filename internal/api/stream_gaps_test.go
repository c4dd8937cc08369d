package api

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func (f *fixture) openSubscription(options client.SubscribeOptions) *client.Subscription {
	f.t.Helper()
	subscription := requireValue(f.client.Subscribe(f.t.Context(), options))(f.t)
	f.t.Cleanup(subscription.Close)
	return subscription
}

func expectLoss(t *testing.T, err error, expected string) {
	t.Helper()
	loss, isLoss := errors.AsType[*client.LossError](err)
	if !isLoss || loss.Lost.String() != expected || !errors.Is(err, client.ErrSequenceGap) {
		t.Fatalf("the error is %v, expected the loss of %s", err, expected)
	}
}

// node-0 publishes nothing after its gap, so no sequence reveals it.
func TestSubscriberStopsAtAGapUntilItAcceptsTheLoss(t *testing.T) {
	f, lostLinks := newFixtureWithLostLinks(t, 0)
	f.deliverTexts(1, "halt", "after the loss")
	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t) // A declared loss is final.
	cursor := f.startServer().openStream("after=node-0:1").readProgress().Cursor
	for _, options := range []client.SubscribeOptions{
		{Topic: "halt"}, {Topic: "halt", Position: client.Position{Cursor: cursor}},
		{Position: client.Position{Cursor: cursor}}, {Position: client.Position{After: client.Sequences{"node-0": 1}}},
	} {
		subscription := f.openSubscription(options)
		for range 2 {
			_, err := readNextBody(subscription)
			expectLoss(t, err, "node-0:2")
		}
		options.Position = subscription.GetPosition()
		_, err := readNextBody(f.openSubscription(options))
		expectLoss(t, err, "node-0:2")

		subscription.AcceptLoss()
		options.Position = subscription.GetPosition()
		for _, accepting := range []*client.Subscription{subscription, f.openSubscription(options)} {
			expectEqual(t, "record after the gap", requireValue(readNextBody(accepting))(t), "after the loss")
		}
	}
}

func TestPositionAfterAGapGetsNoLoss(t *testing.T) {
	f, _ := newFixtureWithLostLinks(t, 0)
	cursor := f.startServer().openStream("from=now").readProgress().Cursor
	var subscriptions []*client.Subscription
	for _, options := range []client.SubscribeOptions{
		{Sender: "node-1"}, {FromNow: true}, {Position: client.Position{Cursor: cursor}},
		{Topic: "halt", Position: client.Position{After: client.Sequences{"node-0": 2}}},
	} {
		subscriptions = append(subscriptions, f.openSubscription(options))
	}
	f.deliverTexts(0, "halt", "after the loss")
	f.deliverTexts(1, "halt", "after the loss")
	for _, subscription := range subscriptions {
		expectEqual(t, "first record", requireValue(readNextBody(subscription))(t), "after the loss")
	}
}

// startFixtureWithInnerGap returns a node that a recovery has left out. It stores sequences 1 to 4 of node-0, of which the group
// has retained 1 and 3. node-0 has continued above floor.
func startFixtureWithInnerGap(t *testing.T) (f *fixture, floor uint64) {
	t.Helper()
	f, floor = newFixture(t), evidence.ComputeSequenceLimit(startTime)
	var heads [][]evidence.Head
	for _, body := range []string{"first", "lost", "second", "lost"} {
		f.deliverTexts(0, "", body)
		heads = append(heads, slices.Clone(f.heads))
	}
	loss := evidence.Loss{Epoch: 1, Sender: "node-0", After: heads[0][0].Position, LastHeight: heads[1][0].Height, LastSequence: 2}
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	f.enterEpoch(first.Recover(evidence.Recovery{SequenceFloor: floor, Losses: []evidence.Loss{loss}}, heads[2], f.now))
	f.deliverTexts(0, "", "third")
	return f.startServer(), floor
}

func TestStreamReportsEachGapBetweenTheRecordsAroundIt(t *testing.T) {
	f, floor := startFixtureWithInnerGap(t)
	subscription := f.openSubscription(client.SubscribeOptions{Sender: "node-0"})
	expectEqual(t, "record", requireValue(readNextBody(subscription))(t), "first")
	for index, lastLost := range []uint64{2, floor} {
		_, err := readNextBody(subscription)
		expectLoss(t, err, fmt.Sprint("node-0:", lastLost))
		subscription.AcceptLoss()
		expectEqual(t, "record", requireValue(readNextBody(subscription))(t), []string{"second", "third"}[index])
	}
	// This subscriber has read a bulletin that is now in the gap.
	position := client.Position{After: client.Sequences{"node-0": 4}}
	position.Checksums = map[string]client.RecordChecksum{"node-0": {Sequence: 4, Checksum: 1}}
	_, err := readNextBody(f.openSubscription(client.SubscribeOptions{Sender: "node-0", Position: position}))
	expectLoss(t, err, fmt.Sprint("node-0:", floor))
	expectEqual(t, "record count of a search", len(requireValue(f.client.GetPage(t.Context(), client.Query{}, ""))(t).Records), 3)
}

func TestStreamHasNoCachedLineOfALostBulletin(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(0, "", "kept")
	retained := slices.Clone(f.heads)
	f.deliverTexts(0, "", "lost")
	f.startServer().openStream("from=now").readProgress() // A single stream caches nothing.
	subscription := f.openSubscription(client.SubscribeOptions{})
	for _, expected := range []string{"kept", "lost"} {
		expectEqual(t, "record before the recovery", requireValue(readNextBody(subscription))(t), expected)
	}
	first, floor := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}, evidence.ComputeSequenceLimit(startTime)
	next := first.Recover(evidence.Recovery{SequenceFloor: floor}, retained, f.now)
	requireNoError(t, f.history.AddEpochs(next.File))
	t.Cleanup(func() { f.history.GetLastPart().Store.Close() })

	subscription = f.openSubscription(client.SubscribeOptions{})
	expectEqual(t, "record after the recovery", requireValue(readNextBody(subscription))(t), "kept")
	if body, err := readNextBody(subscription); !errors.Is(err, client.ErrSequenceGap) {
		t.Errorf("the stream has %q and the error %v, expected a loss", body, err)
	}
}

// startFixtureWithLateMember returns a node whose group has added elm after a recovery. position is after the recovery's gaps.
func startFixtureWithLateMember(t *testing.T) (f *fixture, position client.Position, recoveredAt evidence.Time) {
	t.Helper()
	f, floor := newFixture(t), evidence.ComputeSequenceLimit(startTime)
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	second := first.Recover(evidence.Recovery{SequenceFloor: floor}, f.heads, f.now)
	f.enterEpoch(second)
	position, recoveredAt = client.Position{After: client.Sequences{}}, f.now
	for _, member := range second.Members {
		position.After[member.Name] = floor
	}
	f.enterEpoch(second.Adopt(second.NewSuccessor([]string{"node-3"}, []string{"elm"}), f.heads, f.now))
	f.deliverTexts(3, "", "first of elm")
	return f.startServer(), position, recoveredAt
}

func TestMemberThatJoinsAfterARecoveryCausesNoLoss(t *testing.T) {
	f, position, recoveredAt := startFixtureWithLateMember(t)
	for _, options := range []client.SubscribeOptions{{Position: position}, {Sender: "elm", FromTime: &recoveredAt}} {
		expectEqual(t, "record", requireValue(readNextBody(f.openSubscription(options)))(t), "first of elm")
	}
	f.expectLostInSearch("from_time="+recoveredAt.String(), "")
	f.expectLostInSearch("sender=elm&from_time="+recoveredAt.String(), "")
}

// The recovery may have undone an earlier membership of elm.
func TestGapBeforeAMembershipIsALossForReadersOfThatSender(t *testing.T) {
	f, position, _ := startFixtureWithLateMember(t)
	expected := fmt.Sprint("elm:", position.After["node-0"])
	position.After["elm"] = 1
	for _, options := range []client.SubscribeOptions{{Position: position}, {Sender: "elm"}, {Sender: "elm", FromTime: new(startTime)}} {
		_, err := readNextBody(f.openSubscription(options))
		expectLoss(t, err, expected)
	}
	for _, query := range []string{"sender=elm", "sender=elm&id=halt", "sender=elm&order=time&to_time=" + startTime.String()} {
		f.expectLostInSearch(query, expected)
	}
	header := f.sendRequest("GET /v1/export?sender=elm", "").requireStatus(200).header
	expectEqual(t, "lost sequences of the export", header.Get(client.LostHeader), expected)
}

// The recovery may have undone a return of node-3.
func TestGapOfAFormerMemberIsALossForReadersOfThatSender(t *testing.T) {
	f, floor := newFixture(t), evidence.ComputeSequenceLimit(startTime)
	f.deliverTexts(3, "", "kept")
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	second := first.Adopt(first.NewSuccessor([]string{"node-3"}, []string{"elm"}), f.heads, f.now)
	f.enterEpoch(second)
	f.enterEpoch(second.Recover(evidence.Recovery{SequenceFloor: floor}, f.heads, f.now))
	expected := fmt.Sprint("node-3:", floor)
	f.startServer().expectLostInSearch("sender=node-3", expected)
	f.expectLostInSearch("sender=node-3&from_time="+f.now.String(), "")
	f.sendRequest("GET /v1/bulletins/node-3/2", "").requireStatus(410).expectProblem(client.CodeNotStored, "sequences 2 to")
	for _, sequence := range []uint64{1, 2} {
		options := client.SubscribeOptions{Sender: "node-3", Position: client.Position{After: client.Sequences{"node-3": sequence}}}
		_, err := readNextBody(f.openSubscription(options))
		expectLoss(t, err, expected)
	}
	expectEqual(t, "live after the accepted loss", f.openStream("sender=node-3&after="+expected).readProgress().Live, true)
	subscription := f.openSubscription(client.SubscribeOptions{})
	expectEqual(t, "record", requireValue(readNextBody(subscription))(t), "kept")
	_, err := readNextBody(subscription)
	expectLoss(t, err, fmt.Sprintf("elm:%[1]d,node-0:%[1]d,node-1:%[1]d,node-2:%[1]d", floor))
	subscription.AcceptLoss()
	expectEqual(t, "position of node-3 in a stream of all senders", subscription.GetPosition().After["node-3"], 1)
}

func TestExportSpansTheDeclaredGaps(t *testing.T) {
	f, floor := startFixtureWithInnerGap(t)
	response := f.sendRequest("GET /v1/export?prove_complete=true", "").requireStatus(200)
	var bodies []string
	parts, err := f.history.ListParts()[0].File.VerifyExport(bytes.NewReader(response.body),
		func(_ *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
			bodies = append(bodies, string(bulletin.Body))
			return nil
		})
	proven := evidence.ComputeCompleteness(requireValue(parts, err)(t))
	expectEqual(t, "count and bodies", fmt.Sprint(response.header.Get(client.BulletinCountHeader), bodies), "3[first second third]")
	expectEqual(t, "omission count", len(proven.Omissions), 0)
	expectEqual(t, "gaps of node-0", fmt.Sprint(proven.Lost[:2]), fmt.Sprintf("[sequences 2 to 2 sequences 4 to %d]", floor))
}

// An export must hold the heads of its end checkpoint.
func TestExportEndsAtNoCheckpointWithALostHead(t *testing.T) {
	f, _ := startFixtureWithInnerGap(t)
	plan := &exportPlan{parts: f.history.ListParts()}
	loss := plan.parts[1].File.Roster.Losses[0]
	for height := loss.After.Height; height <= loss.LastHeight+1; height++ {
		end := epochCheckpoint{Checkpoint: &evidence.Checkpoint{}, part: plan.parts[0]}
		end.Lengths = []evidence.ChainLength{{Height: height, LastSequence: height - 1}, {}, {}, {}}
		expectEqual(t, fmt.Sprint("isRefuted at height ", height),
			requireValue(plan.isRefuted(t.Context(), end))(t), height == loss.LastHeight)
	}
}
