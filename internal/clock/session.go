package clock

import (
	"cmp"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// session is this node's part in the newest round of one opener.
//
// Invariant: the node echoes at most one bundle for a round id, across restarts too and with
// no disk write. It echoes once in a session, and only for an id that hashes that session's nonce.
type session struct {
	nonce evidence.Digest
	// floor is the archive's time floor at nonceAt, so floor <= the true time of the round's instant.
	floor evidence.Time
	// If hasPath, then nonceAt <= the counter value at the instant of the round with roundID <= pathAt.
	nonceAt, pathAt time.Duration
	hasPath         bool
	roundID         evidence.Digest
	// isReadingDue is true while the reading waits for the result of the next poll.
	isReadingDue bool
	// isDesignated is true if the opener was designated when it asked for the nonce.
	isDesignated bool

	// admittedTag is the last of TagBundle, TagBundleEcho and TagBundleReady for which a message was admitted, or 0.
	admittedTag evidence.Tag
	// bundle is the admitted bundle, or nil. If hasInterval, it is verified and yields interval.
	bundle      *evidence.Bundle
	hasInterval bool
	// refusedBundle is one that this host could not afford, or nil. It is verified only with its ready certificate.
	refusedBundle *evidence.Bundle
	interval      evidence.Interval
	// earlyCertificate came on another connection than bundle. Its verification ended first.
	earlyCertificate *CertificateMessage
	// joinedCertificate arrived before bundle, and is verified with the message that holds that very pointer.
	joinedCertificate *CertificateMessage
}

// projectInstant returns the bounds that estimate puts on the instant of the session's round.
func (s *session) projectInstant(estimate Estimate, drift Drift) evidence.Interval {
	return evidence.Interval{Earliest: estimate.Project(s.nonceAt, drift).Earliest, Latest: estimate.Project(s.pathAt, drift).Latest}
}

// findSession returns the session that brackets the instant of bundle's round, or nil.
func (n *Node) findSession(bundle *evidence.Bundle) *session {
	opener := &n.members[bundle.Opener]
	for _, session := range []*session{opener.session, opener.previousSession} {
		if session != nil && session.hasPath && session.roundID == bundle.ID {
			return session
		}
	}
	return nil
}

// findAdmittingSession returns the session that has admitted the member's bundle with digest, or nil.
func (m *member) findAdmittingSession(digest evidence.Digest) *session {
	for _, session := range []*session{m.session, m.previousSession} {
		if session.hasBundle(digest) {
			return session
		}
	}
	return nil
}

// findRefusingSession returns the session that has refused the member's bundle with digest, or nil.
func (m *member) findRefusingSession(digest evidence.Digest) *session {
	for _, session := range []*session{m.session, m.previousSession} {
		if session != nil && session.refusedBundle != nil && session.refusedBundle.Digest == digest {
			return session
		}
	}
	return nil
}

func (n *Node) handleOpen(opener int, open *OpenMessage, now time.Duration) {
	isDesignated := n.takeDesignatedSlot(opener, now)
	if !isDesignated && !n.openBudget.chargeMember(opener, n.schedule.leader, now) {
		return
	}
	if !n.isSmallGroup() && (isDesignated || n.hasLeaderPriority(opener) || n.canAffordRound(n.getRoundCost())) {
		n.recordForeignRound(opener, now, now)
	}
	var nonce []byte
	for len(nonce) < len(evidence.Digest{}) {
		nonce = codec.AppendUint64(nonce, n.config.Random.Uint64())
	}
	if member := &n.members[opener]; member.session != nil && member.session.hasPath {
		member.previousSession = member.session
	}
	n.members[opener].session = &session{
		nonce: evidence.Digest(nonce), nonceAt: now, floor: n.getTimeFloor(now), isDesignated: isDesignated,
	}
	n.sendMessage(opener, &NonceMessage{AttemptID: open.AttemptID, Nonce: evidence.Digest(nonce)})
}

// dropOldSessions frees the bundles of rounds that are too old for both time and verdicts.
func (n *Node) dropOldSessions(now time.Duration) {
	for opener := range n.members {
		if member := &n.members[opener]; member.session != nil && now-member.session.nonceAt > n.timing.readingLifetime {
			member.session, member.previousSession, member.unmatchedCertificate = nil, nil, nil
		}
	}
}

func (n *Node) handlePath(opener int, path *PathMessage, now time.Duration) {
	session := n.members[opener].session
	if session == nil || session.hasPath {
		return
	}
	root, isValid := merkle.ComputeRootFromPath(hashNonce(session.nonce), int(path.LeafIndex), int(path.LeafCount), path.Path)
	if !isValid {
		return
	}
	session.hasPath, session.pathAt, session.roundID = true, now, n.config.Roster.ComputeRoundID(opener, root)
	if n.isSmallGroup() {
		// Its time expires too soon for a node to wait for a round that may exclude it.
		n.recordForeignRound(opener, session.nonceAt, now)
	}
	if session.isDesignated || n.hasLeaderPriority(opener) || n.canAffordRound(n.getRoundCost()) {
		n.recordStep(opener, session, now)
	}
	// After a stall the sample is old, but a poll is about to finish. With f faulty members the round needs this reading.
	if session.isReadingDue = !n.hasRecentSample(now) && n.source.failureCount == 0; !session.isReadingDue {
		n.sendReading(opener, session, now)
	}
}

func (n *Node) sendDueReadings(now time.Duration) {
	for opener := range n.members {
		if session := n.members[opener].session; session != nil && session.isReadingDue {
			session.isReadingDue = false
			n.sendReading(opener, session, now)
		}
	}
}

func (n *Node) sendReading(opener int, session *session, now time.Duration) {
	reading := n.takeReading(session, now)
	reading.Signature = n.config.Signer.Sign(n.config.Roster.GetReadingCheck(session.roundID, &reading).Message)
	n.sendMessage(opener, &ReadingMessage{RoundID: session.roundID, Reading: reading})
}

func hashNonce(nonce evidence.Digest) evidence.Digest { return merkle.HashLeaf(nonce[:]) }

// admitStep admits each step of the broadcast at most once, and in order.
func (s *session) admitStep(tag evidence.Tag) bool {
	if s == nil || s.admittedTag >= tag {
		return false
	}
	s.admittedTag = tag
	return true
}

func (n *Node) admitBundle(peer int, bundle *evidence.Bundle) ([]evidence.SignatureCheck, bool) {
	opener := &n.members[peer]
	session := cmp.Or(n.findSession(bundle), opener.session)
	if bundle.Opener != peer || !session.admitStep(evidence.TagBundle) {
		return nil, false
	}
	if !n.admitRoundWork(peer, session) {
		session.refusedBundle = bundle
		return nil, false
	}
	session.bundle = bundle
	checks := n.config.Roster.GetBundleChecks(bundle)
	if early := opener.unmatchedCertificate; early != nil && early.BundleDigest == bundle.Digest {
		session.admitStep(early.Tag)
		session.joinedCertificate, opener.unmatchedCertificate = early, nil
		checks = append(checks, n.config.Roster.GetBundleVoteChecks(early.Tag, bundle, early.Votes)...)
	}
	return checks, true
}

func (n *Node) handleBundle(bundle *evidence.Bundle, now time.Duration) {
	session := n.members[bundle.Opener].findAdmittingSession(bundle.Digest)
	if session == nil || session.hasInterval {
		return
	}
	if session.bundle == bundle && session.earlyCertificate == nil {
		session.earlyCertificate = session.joinedCertificate
	}
	isParticipant := n.findSession(bundle) == session
	interval, hasTime := n.config.Roster.IntersectReadings(bundle.Readings)
	if isParticipant {
		n.updateSupport(bundle.Readings, interval, session, now)
		n.updateSuspectState(now)
	}
	if !hasTime {
		if isParticipant {
			n.assessFailedRound(bundle, session, now)
		}
		return
	}
	session.bundle, session.hasInterval, session.interval = bundle, true, interval
	if isParticipant {
		n.recordStep(bundle.Opener, session, now)
		n.sendVote(evidence.TagBundleEcho, bundle)
	}
	if session.earlyCertificate != nil {
		n.handleCertificate(bundle.Opener, session.earlyCertificate, now)
	}
}

func (n *Node) sendVote(tag evidence.Tag, bundle *evidence.Bundle) {
	signature := n.config.Signer.Sign(n.config.Roster.GetBundleMessage(tag, bundle))
	n.sendMessage(bundle.Opener, &VoteMessage{Subject: Subject{Tag: tag, BundleDigest: bundle.Digest}, Signature: signature})
}

func (s *session) hasBundle(digest evidence.Digest) bool {
	return s != nil && s.bundle != nil && s.bundle.Digest == digest
}

func (n *Node) admitCertificate(opener int, certificate *CertificateMessage) ([]evidence.SignatureCheck, bool) {
	member := &n.members[opener]
	if session := member.findRefusingSession(certificate.BundleDigest); session != nil {
		if certificate.Tag != evidence.TagBundleReady || !session.admitStep(certificate.Tag) || !n.admitFinishedRound() {
			return nil, false
		}
		session.joinedCertificate = certificate
		return n.config.Roster.GetRoundChecks(&evidence.Round{Bundle: session.refusedBundle, ReadyVotes: certificate.Votes}), true
	}
	session := member.findAdmittingSession(certificate.BundleDigest)
	if session == nil && member.session != nil {
		member.unmatchedCertificate = certificate
	}
	if !session.admitStep(certificate.Tag) {
		return nil, false
	}
	return n.config.Roster.GetBundleVoteChecks(certificate.Tag, session.bundle, certificate.Votes), true
}

func (n *Node) handleCertificate(opener int, certificate *CertificateMessage, now time.Duration) {
	member := &n.members[opener]
	if session := member.findRefusingSession(certificate.BundleDigest); session != nil && session.joinedCertificate == certificate {
		session.bundle, session.refusedBundle = session.refusedBundle, nil
		session.interval, session.hasInterval = n.config.Roster.IntersectReadings(session.bundle.Readings)
	}
	session := member.findAdmittingSession(certificate.BundleDigest)
	switch {
	case session == nil:
	case !session.hasInterval:
		if session.earlyCertificate == nil || certificate.Tag == evidence.TagBundleReady {
			session.earlyCertificate = certificate
		}
	case certificate.Tag == evidence.TagBundleEcho:
		n.recordStep(opener, session, now)
		n.sendVote(evidence.TagBundleReady, session.bundle)
	default:
		n.deliverRound(&evidence.Round{Bundle: session.bundle, ReadyVotes: certificate.Votes, Interval: session.interval}, now)
	}
}

// deliverRound stores a verified round, and takes time from it once this node has bracketed its instant.
func (n *Node) deliverRound(round *evidence.Round, now time.Duration) {
	if !n.history.addRound(round, now) {
		return
	}
	n.counters.DeliveredRounds++
	if session := n.findSession(round.Bundle); session != nil {
		n.adoptRound(round, session, now)
	} else {
		n.recordOmittingRound(round, now)
	}
}
