package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// certifiedSurvey is the Sequencer of a busy host. Its survey has started after earlierRequest.
type certifiedSurvey struct {
	*testedPoll
	sequencer      *Sequencer
	earlierRequest roletest.Sent[*wire.PollRequest]
}

func startCertifiedSurvey(t *testing.T) *certifiedSurvey {
	t.Helper()
	s := &certifiedSurvey{testedPoll: newCollectedPoll(t, 61)}
	s.earlierRequest = s.waitForRequest()
	s.Member.Now.IsHostBusy, s.Member.VoterState = true, wire.VoterRejoined
	s.sequencer = NewSequencer(s.Member, s.fakeChains, nil, linkorder.NewQueue(61), s.Poll)
	s.sequencer.startSurvey()
	s.AdvanceTime(time.Millisecond)
	return s
}

func (s *certifiedSurvey) receiveCertificate(collector int, certificate *wire.PollCertificate) (bounds []uint64) {
	s.HandleCollection(collector, certificate)
	s.sequencer.Tick()
	s.runVerifications()
	return s.sequencer.survey.bounds
}

func TestOldOrFalseCertificateGivesTheSurveyNoBounds(t *testing.T) {
	for name, buildReply := range map[string]func(s *certifiedSurvey, collector int, nonce uint64) (int, *wire.PollCertificate){
		"request before the survey": func(s *certifiedSurvey, _ int, _ uint64) (int, *wire.PollCertificate) {
			return s.earlierRequest.To, s.buildCertificate(s.earlierRequest.Message.Nonce, 1)
		},
		"replayed": func(s *certifiedSurvey, collector int, _ uint64) (int, *wire.PollCertificate) {
			return collector, s.buildCertificate(s.earlierRequest.Message.Nonce, 1)
		},
		"replayed with an added nonce": func(s *certifiedSurvey, collector int, nonce uint64) (int, *wire.PollCertificate) {
			certificate := s.buildCertificate(s.earlierRequest.Message.Nonce, 1)
			certificate.Nonces = append(certificate.Nonces, nonce)
			return collector, certificate
		},
		"lowered heights": func(s *certifiedSurvey, collector int, nonce uint64) (int, *wire.PollCertificate) {
			certificate := s.buildCertificate(nonce, 2)
			certificate.Heights = buildHeights(s.Fixture, 1)
			return collector, certificate
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCertifiedSurvey(t)
			request := s.waitForRequest()
			roletest.RequireElements(t, "bounds", s.receiveCertificate(buildReply(s, request.To, request.Message.Nonce)))
			request = s.waitForRequest()
			bounds := s.receiveCertificate(request.To, s.buildCertificate(request.Message.Nonce, 2))
			roletest.RequireElements(t, "bounds after a valid certificate", bounds, buildHeights(s.Fixture, 2)...)
		})
	}
}

func TestLaterCertificateLowersTheBoundsAndNeverRaisesThem(t *testing.T) {
	s := startCertifiedSurvey(t)
	for _, step := range []struct{ height, expectedBound uint64 }{{1000, 1000}, {2, 2}, {1000, 2}} {
		request := s.waitForRequest()
		bounds := s.receiveCertificate(request.To, s.buildCertificate(request.Message.Nonce, step.height))
		roletest.RequireElements(t, "bounds", bounds, buildHeights(s.Fixture, step.expectedBound)...)
	}
}
