package node

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// RequestAttestation returns a quorum's statement of the delivered heads for nonce, or why the node is not live.
func (n *Node) RequestAttestation(ctx context.Context, nonce attestation.Nonce) (*attestation.Attestation, error) {
	return n.checkpoints.attestations.Request(ctx, nonce)
}

// collectAttestation is the Collect of d.attestations.
func (d *checkpointDriver) collectAttestation(nonce attestation.Nonce) (*attestation.Attestation, error) {
	// All members may collect at once, and each collection costs every member a signature.
	const minIntervalPerMember = time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), broadcast.ComputeMaxLag(d.node.roster))
	defer cancel()
	wait.ForDuration(ctx, d.nextAttestationAt-d.node.counter.Read())
	d.nextAttestationAt = d.node.counter.Read() + time.Duration(d.node.roster.GetMemberCount())*minIntervalPerMember
	now, hasTime := d.node.timekeeper.GetInterval()
	if health := d.node.GetHealth(); !health.HasQuorum {
		return nil, nodeerror.ErrNoQuorum
	} else if !health.Live || !hasTime {
		return nil, nodeerror.ErrCatchingUp
	}
	var result <-chan *evidence.Checkpoint
	d.applyInput(func(member *checkpoint.Member, counter time.Duration) {
		result = member.StartAttestation(counter, now.Latest, nonce)
	})
	wait.SendSignal(d.signal)
	if signed, _ := wait.ForValue(ctx, result); signed != nil {
		return &attestation.Attestation{Checkpoint: signed}, nil
	}
	return nil, nodeerror.NewCaused(nodeerror.ErrNoQuorum, "no quorum has signed the delivered heads in time")
}
