package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
)

// ErrUnprovenRollback reports attested epochs that depart from the reader's. A restore and a theft of retired keys look alike then.
var ErrUnprovenRollback = errors.New("a restore from backups may have undone the last roster, but too few of its keys prove that")

// IsRival reports whether offered departs from the epochs of known, and has a later recovery.
func IsRival(known, offered *evidence.RosterFile) bool {
	_, err := known.MergeEpochs(offered)
	return errors.Is(err, evidence.ErrTwoSuccessors) && offered.GetSequenceFloor() > known.GetSequenceFloor()
}

// FetchEpochs returns the reader's epochs with the upstream's later ones, or else the upstream's if they are a rival.
// Neither counts before CheckRollback has passed.
func (c *Connection) FetchEpochs(ctx context.Context) (*evidence.RosterFile, error) {
	offered, err := c.FetchRoster(ctx)
	if known := c.Tracer.GetRosterFile(); err == nil && !IsRival(known, offered) {
		return known.MergeEpochs(offered)
	}
	return offered, err
}

// CheckRollback returns nil unless offered is a rival that must not replace known. signed is a fresh attestation of its last epoch.
//
// A recovery that undoes the addition of a member can have fewer signers than a quorum of known. The attestation then suffices
// if its signers share an honest member with each such quorum, since no quorum can run the epoch of known any more.
func CheckRollback(known, offered *evidence.RosterFile, signed *attestation.Attestation) error {
	if !IsRival(known, offered) || known.IsRolledBackBy(offered) {
		return nil
	}
	own, signerCount := known.Roster, 0
	for _, signature := range signed.Signatures {
		key := offered.Roster.Members[signature.Member].NodeKey
		if slices.ContainsFunc(own.Members, func(member evidence.Member) bool { return member.NodeKey == key }) {
			signerCount++
		}
	}
	if minCount := own.GetMemberCount() - own.GetQuorumSize() + own.GetFaultBound() + 1; signerCount < minCount {
		return fmt.Errorf("%w: %d keys of epoch %d attest the recovery, expected %d: confirm the restore with the group, "+
			"and then start again with its roster", ErrUnprovenRollback, signerCount, own.Epoch, minCount)
	}
	return nil
}
