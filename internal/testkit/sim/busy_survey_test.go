package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The checker verifies the order across senders at each write.
func TestBusyHostsThatLoseCurrencyTogetherSurveyNoPeers(t *testing.T) {
	t.Parallel()
	s := startSimulationWithLifetime(evidence.MaxSmallGroupSize+1, referenceLifetime)
	maxLag, surveyCount := broadcast.ComputeMaxLag(s.roster), 0
	for _, h := range s.hosts {
		h.isHostBusy = true
	}
	isStale := func(h *host) bool { return !h.isCurrent() }
	if !s.runUntil(maxLag, func() bool { return !slices.ContainsFunc(s.hosts, isStale) }) {
		t.Fatalf("a member is not current after %s", maxLag)
	}
	s.runFor(maxLag)
	s.observeTraffic = func(_ *host, message wire.Message) {
		if request, isRequest := message.(*wire.ProgressRequest); isRequest && request.IsSurvey {
			surveyCount++
		}
	}
	s.scheduleRepeatedly(100*time.Millisecond, func() bool {
		drawElement(s.random, s.hosts...).publish([]byte("body"))
		return true
	})
	s.dropsMessage = func(_ *host, _ int, message wire.Message) bool { return message.GetKind() == wire.KindPollSignature }
	s.runFor(maxLag + time.Second)
	if slices.ContainsFunc(s.hosts, (*host).isCurrent) {
		t.Fatal("a member is current without a poll")
	}
	s.dropsMessage = nil
	if !s.runUntil(maxLag, func() bool { return !slices.ContainsFunc(s.hosts, isStale) }) {
		t.Errorf("a member is not current %s after the polls have resumed", maxLag)
	}
	if s.requireDelivery(t, s.hosts[:3], maxLag); surveyCount > 0 {
		t.Errorf("the members sent %d requests of a survey, expected 0", surveyCount)
	}
}
